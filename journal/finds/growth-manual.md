# The shorter manual, and its cures

An independent, model-run check of 54728e43. The users' pages had been cut from 27,000 words to 21,982.

## What the cut had dropped

Each line that has changed since d3119853 or 886c3343 was read against today's page, and against the list of promises. These came back:

| Page | What still holds |
|---|---|
| Guarantees | Switch a disk's original off before you start its copy. A machine that goes back has an old disk. A long outage needs repairs. Current Parquet is older if its command falls behind. |
| Cluster | Why zones need equal sizes, why two nodes are too few, and why a shrunk cluster waits |
| Backups | Each backup downloads as much as a restore. Take a whole file now and then. Stop the old cluster before `--take-over`. |
| Scope | Handles are refused. `--whole-network` is needed once. A narrowed mirror adds only chosen repos. |
| ClickHouse | What a view on `rev`, `arrived_at` or `*` costs, the bound on a repair of sums, and the steps when the sink stops |
| Jetstream | What the parts of `time_us` mean, and why a node closes with 1013 |
| Tap | A held deletion comes twice. Other records can wait too. Checks take half of a site's limit. Its filter saves no disk. |
| Apps | A version that does not answer yet parks nothing. A refused record is empty. Without `KeepPrivateKeys` a return starts from nothing. |
| Others | Destroy a removed node's disk. Each pod needs a machine. DuckDB needs `httpfs`. Why reads fail after a recovery. |

Cutting repetition paid for them. No test holds the limits on words. This gives the count: `cat README.md docs/*.md docs/{guides,reference,tutorials}/*.md | wc -w`.

Against `open-leads.md`, the known issues lacked the requests that an overloaded cluster sends over a limit. They also had K178 among what no mirror could know, though a stored count would fix it.

## The cures

"Real" is one run of `atmirror` against `atsim serve`, on loopback and two crowded cores. "Exact" means that the paths of all records were compared.

| Issue | Cure | Run | Result |
|---|---|---|---|
| A volume's snapshot, with Tap | Empty the app, and drop its consumer | Real | Exact. The node noticed our imitation of a snapshot, so the bug itself did not show. |
| `--replicas 1` on an old disk | Restore a backup | Real, three nodes, with no old disk first | Exact |
| A resumed consumer | Drop it | Real, after a restore | `Restored`, then exact |
| A host as `--relay` | `--relay-is-host` | `TestStories`, "a source that never showed what it is has closed, and the operator says..." | Passes |
| Shards wait after a reboot or a lost disk | Start the node, or `trust-disk` | `TestStatusNamesEachWaitAndItsCures` | Passes. It never trusts an old disk, and the page now says not to. |
| A pair loses a voter | Start it, or an empty node | `TestEachCureEndsTheWaitOfAPair` | Passes |
| A single node with absent peers | Start one | `TestALoneNodeThatIsToGrowWaitsForOnePeerOrAnOrder` | Passes |
| An empty node blocks a restore | Restart it | Real, with the old node paused | The restore waited for 50 s, and ended 2.4 s after the restart. Exact. |
| Untracking fills a disk | Free space | Real, 160 of 200 repos with 22 MB free of 400 | `DiskFull`, then no alert, and the 40 in step |
| A read error in the log | Wipe that node | Real, with a kill in place of `EIO` | Balanced and exact |
| A single node's damage | Restore a backup | Real, with 8 bytes spoilt in each table and stage | `erase` hung, and **`exclusions export` failed too**. After the restore, a repeated `erase` ended. The page now says so. |
| A late relay and a quiet host | A second relay | `TestNoWaitOutlastsItsReason`, in a new story | Both first commits are on time |
| A shard with no copy | Recover it | Real, with `--replicas 1` and `--no-backup` | Exact after 6 s |
| A slow host with no stated limit | `--host-limit` | Real, 60 repos at 30 requests in a fixed minute | **101 of 173 requests were refused without it**, and 0 of 64 with it. The page had 1.7%, which is a token bucket's figure. |
| `CursorTooOld` | Connect with a time | Real, with an old `seq` in place of the early refusal | Accepted, with `OutdatedCursor` |
| A removed machine | Change the secret | `TestTheSecretChangesWithNoStopAndShutsTheOldOneOut` | Passes |
| A thief's records while the host is down | `hide` | Real, with the host down and no thief | `RepoTakendown` |
| A late move | `KeepPrivateKeys` | `TestAMoveThatShowsLateCostsNoPrivateKey` | Passes |
| An account with many links | `untrack` | Real, against the host of the outside case K140 | **Failed** |

Five pieces of advice only avoided the trigger, and nobody had run them, so they are gone: ECC memory, spare CPU, a limit in front of searches, a quiet time for `unhide`, and an address of one's own.
The two cures for early releases in the guide to upgrading were not run.

Our own mistakes cost three runs. One named the wrong address in `--host-limit`, which a node accepts in silence. One restored with the failed export's error as its list. One listed the collections that `describeRepo` names, which include those that are not kept.

### The cure that failed

An account replaced 90,000 links once a second for 40 s, and went on. `untrack` then timed out six times in a row, after 20 s each, and in a second run so did `hide`. The repo stayed served, and another account's commits took 0.1 s.

On these cores such a commit took 11 to 13 s alone, and 5 to 10 s on 886c3343, in one run each. Most of it is `Draft.Indexed`. By reading, an order goes to the end of the repo's queue (`eachOrdered`), so it waits for every commit before it.
Any account that commits faster than its apps can apply therefore delays its own takedown. The command fails, so nobody is misled, but it asks whether a node is running. An order that excludes could go first, since those commits would then wait or be dropped. That is untried.

## As a newcomer

- In a clean clone the demo said `ok`, and then kept running, which the README now says. The PostgreSQL tutorial passed its test there, and the first app built in a module of its own. The other two tutorials passed theirs.
- Each sentence of the scope guide on flags held, including a restart without `--collections`, with a former list, and with a strange one.
- The journal's index has every entry. Since 886c3343 no flag, metric, JSON field or exported Go name has gone, so the changelog lacks no step of that kind.

## Tests, read a second time

| Change | Verdict |
|---|---|
| `cli/manual_test.go` | Looser: a flag of a command other than `run` could lack its help. `TestHelpDescribesEveryFlagAndArgument` now refuses that, and hidden flags and commands too. |
| `cluster` in virtual time (20e9efce) | As strict. No assertion or limit changed, and leaked goroutines now fail. They no longer use real sockets. |
| `cases/disk_back.py` | The same faults and limits, and one more demand. It lacks the old scene's crowd of clients. |
| `sched` in place of `pace` | Two tests had no successor, though their code lives on: a throttled stream, and wrong clocks. They are back in `link_test.go`, and pass. Nothing checks that loads find a link's spare capacity, as `TestTheShareFindsWhatIsToSpare` did. |
| The judge's 100 s (743fbce0) | Looser by exactly one hold, which the manual allows. Its `held` is wider than the manual: an event may be passed whenever its record's last one came a minute ago, with no fault or resend in sight. |
