# The release review

A model that had written none of the code read it against the protocol and the libraries' docs, used it from the README,
and ran the checks on two cores of a shared machine with a load of 40 to 140. Starving the tests found more faults than
reading did.

## Faults

| Fault | How it showed | Fix |
|---|---|---|
| A shard with no cursor yet, on a quiet relay with an empty window, counted as behind for ever. That held back every repair that a sweep found, so P3 failed. | One run of `RefnetScenarioDuringAnOutage`; 18 reruns passed. A warning that was missing from the log left only this path. | A replay that runs dry below the ring is given up after 30 s. |
| Two fields of the shard's header had CBOR key 10 after a merge. The library then saves neither, and says nothing. One was the collection filter. | A store test demanded that a fast path had been taken. | A new key, and a test of every struct in the tree. |
| A relay's 502 lifted the relay's own takedown. | Reading. No test had such a takedown. | Only "no such method" counts as an answer. |
| A node panicked when a repair deleted a copy between two of a fold's reads. | The independent check, under load. | The fold ends. A test deletes the copy before each read in turn. |
| A stopping node gave up its handover when one 300 ms survey timed out. | Two cores. | It goes by Raft's own liveness, and waits for the elections. |
| A copied data directory was accepted if the original took over 1 s to answer. So were a removed node and a wrong secret, until the next contact. | Two cores. | Up to 8 s for silent addresses that matter. Two running copies that meet both stop. |
| A node short of CPU took its own delay for a peer's silence. | Two cores. | The wait is in ten steps that each yield. |
| A node with an old app kept a lead if one transfer failed, or if one slow survey had made it forget who was ahead. | The race detector, under load. | It tries for 8 s, and a survey changes only what it heard. |
| A sweep ordered at the instant that a listing began was dropped. | 10 of 40 runs on the fake clock. | A tie counts. |
| A dropped consumer could be told that it had fallen behind. | A test had been widened to allow it. | The row says that it is being dropped. |
| A missing `--allow-net` or an unreachable seed logged nothing. `-data`, a file given as `--data`, and a URL with a password got misleading messages. | Use. | Each names its cause. |

Reading `internal/replica` and `internal/cluster` against Raft's and Pebble's docs, and the sink against pgx's, found no
other mismatch. Three departures from the stream's spec are deliberate: an unreadable frame is skipped and reported as a
loss, a falling `seq` is checked by reconnecting, and a 501 is retried.

Open at the time, and closed since by pinning one run of each node: two copies of one directory that cannot reach each other can both run, and then writes are not safe. Peers
would have to fence a node's old address, which needs a quorum that the node itself may be part of.

## Checks that were changed after a failure

| Change | As strict? |
|---|---|
| A restarted reader may report one unreadable frame once or twice | Looser by one report, which costs a merged sweep. A new test demands more: the report comes before the cursor passes. |
| The checker accepts a rumoured deletion shown as deactivated | Yes. Convergence still needs the purge, and a purge still needs a true deletion. |
| The checker accepts the sound commit that ends `bad-key` and `short-rev` | Yes. The old rule refused a valid commit. |
| Search may leave out a malformed post | Looser for those posts only. A post that does not match is still refused. |
| A dropped consumer gets either of two errors | No. The system was fixed, and the old assertion is back. |
| 1,000 repairs in 20 s, not 5 s | No: a host is now spent at three times its mean rate until it has honoured a window. The 5 s bound is back for a host that has. |
| No deletion in mid-listing where cursors are offsets | Looser there, where no reader could pass. Key cursors now meet deletions at random moments. |
| Throughput is summed over 100 successive owners | It bounds the whole, not each owner. The limit is still checked for each. |
| The export that `resync-race` waits for ignores `since` | Yes for the long download. That fault does not race a `since` repair. |
| A second `limits` fault counts as fired | Yes. A request must still meet it. |
| A `#sync` may pass over lost revisions of the same tree | Nearly. No mirror can know of them, and no op can hide there; but any damaged empty commit qualifies, not only a lost one. |
| Backfill is paused 96% of the time on a late stream, not 90% | Yes. It follows a change of behaviour, and the tolerance is narrower. |
| The simulator plays its schedule on more goroutines | Yes. The rates are the same. |
| `AccountLife` waits for the migration's first write | Stricter: the migrated repo is now compared. |

The review changed two tests itself. The cluster's tests ran 32 at a time, about 100 nodes under the race detector, and
on two busy cores most failed; they now run two a core, with the same limits. `CallsReachTheRightNode` compared an answer
with whoever led afterwards; it now judges a round in which no lead moved, and each node's round has its own minute.
A second model read the change to that test, and found the same assertions.

One `FuzzDocument` run had failed with no saved input. A further 1.1M inputs found nothing, so its cause is unknown.

### A second round

The model that extended [the audit](independent-check.md) read every change to an existing test, scenario or checker rule from
db580b9 to 385d82b. It wrote none of them, and read no engine code, so what a test needs of the engine is its author's word.

| Change | As strict? |
|---|---|
| A `#sync` may pass over a `#sync` whose key was retired at once | Looser by that case, in which the mirror must refuse the first. As first written it let any empty commit before any identity event be skipped, and was narrowed. A change of handle after a `#sync` still qualifies; no op can hide there. |
| `outgrow` has 46,000 repos, not 58,000 | A lighter load, chosen to fit a disk. Its limits are the same, and the data is still over ten times the memory. The old size was not run again. |
| `scale-out` has 24 relays on 24 hosts, not one on 20 | The same limits on another load. It no longer shows what one relay can feed. |
| The `lookups` step judges its timed replies afterwards | Yes, every reply is still judged. The rate leaves out the client's work now, so it is not comparable with earlier ones. |
| `{"repos":null}` is an empty listing, not an error | A change of behaviour, with a test of its own. `{"repos":7}` takes its place. |
| Of a node and its running copy only the original stops | A change of behaviour. Stricter: the copy must go on to serve every write. |
| `TestFaults` has a copy beside its original, and a planted bug for it | Stricter. Each seed now draws other faults. |
| `AFoldOutlivesItsCopy` deletes before two reads, not three | Yes while a fold makes two. Neither version asserts that there are no more. |
| `StalledShardDoesNotStarveTheOthers` has a small ring | Yes. Its queues would not fill otherwise. |
| Early faults and those of the directory are timed from when they first fire | Yes. The mirror meets each for at least as long. |
| `stop-traffic` waits until faults are undone | Stricter: what they bring back must be matched too. |
| `RefnetEveryAction` accepts a first load of a new account, where it demanded two commits | Looser. A mirror that always fetched new accounts would pass it. The test now proves the PDS's two commits itself, and `ANewAccountNeedsNoFetch` holds the rule on made-up events, but nothing holds it from the real PDS to the feed. |
| Scenarios run two or more at a time, not seven | The same limits on a calmer machine. The failure that led to it, refusals by a host that stalls for seconds, is now a stated limit of P6, and was not fixed. |
| The checker's consumer reconnects when an ack cannot be sent | Yes. No rule changed. |
| The checker reads a commit's ops only where it compares them | Yes. |
| The rig's counters are read under its lock; fewer tests run at once; Tap's queue test uses the channel's own detail; renames and new arguments | Yes. No assertion changed. |
| The audit accepts a deleted account as deactivated until its purge was seen | Looser than its first run, which failed on this. The docs were changed, not the engine. |
| The audit accepts that a migrated account is hidden for a while | Looser than the run that failed on it. The docs already said that a listing hides at once. |

The tests that came with the audit's four fixes were read too. That of the racing `getRecord` failed 10 times of 10 on the code before its fix.

## Design

Ten copies of a cancellable sleep and seven of a merging signal became `internal/syncx`. `deadcode` found two unused
functions, one of which a test has since come to use. The duplicate finder's other pairs are import lists, declarations and
test set-up. `clustertest` and `mirrortest` stay apart: one runs bare clusters on fake disks, the other the public API.

## A second review

Another model that had written none of the code used the product from the README before it read any, all on loopback: the demo,
an app in its own module, a cluster that was grown, drained, shrunk, backed up and restored, the sink, Tap's npm client, and about 70
mistakes. Most already named their cause. Ctrl-C at eleven moments of a first start left a directory that started again each
time. Of 74 re-saved config files and DID lists none was misread; a list with a second column is refused, with its line.

| Fault | How it showed | Fix |
|---|---|---|
| **A node deleted `tmp/` under `--data` at every start,** so `--data ~` lost `~/tmp`. Pebble also took `data/2024.log` for its own. | A start in a directory that had other files left a `tmp` there; the code then showed `RemoveAll`. | The scratch directory has our name, and a `data/` with strangers' files is refused. Demanding an empty directory, as `initdb` does, would have refused a config file kept there, and not protected a `tmp` filled later. |
| `TAP_WEBHOOK_URL`, `TAP_SIGNAL_COLLECTION` and `TAP_ADMIN_PASSWORD` were ignored, although two other `TAP_` variables are read. | Following tap.md with Tap's settings in mind. | Refused, with what to do instead. A warning would scroll away while terabytes load. The demo then failed in such a shell, so scenarios clear `TAP_` too. |
| A mistyped `ATMIRROR_COLLECTION` would mirror everything, unremarked. | Reading. | A warning only: Kubernetes sets `ATMIRROR_PORT` and the like for a service of that name. |
| With the directory out of reach all 300 repos failed, under "No alerts". | A closed port as `--plc`. | `NotLoading`, when most fail. Any failure at all would always fire on the real network. |
| An app that always panicked wrote 2 MB of log in 4 s, for 300 repos. | A nil map in the example. | One stack a minute for each shard. Each failure still logs a line. |
| After an interrupted restore, `run` logged "running" and served nothing. | A signal during `restore`. | It logs why. Refusing would be wrong for the nodes that wait for a restore elsewhere. |
| The sink met another program's `repos` table, or another consumer's rows, with a bare SQL error. Tap has such a table. | Two sinks, one database. | Both are explained, the first before a consumer is created. |
| A tracked DID that did not resolve was just "unknown". `password = 1.50` became `1.5`. A long handle overflowed Larkfeed's page on a phone. | Use; reading; a test at 360 pixels. | Each is explained, refused or wrapped. |

A wrong guess: Larkfeed's page was empty in two screenshots of a cluster. They had been taken before its first request returned.

**Windows is not built.** Three packages would compile with small changes, but the spool unlinks a file that it has open,
backups sync a directory, and a full disk is known by `ENOSPC`. A binary that compiled would promise what nobody has run. The
Go client does build there. macOS and arm64 compile, and have not been run.

**Design.** `cli` and `client` each named a node, sent the password and read a refusal, and had drifted apart; that is now
`internal/nodeapi`. The engine's `logs.go` and `stats.go` each had two jobs and were split. `cluster` and `replica` each had a gate for
goroutines and an atomic file write, and four places had a get-or-create on a `sync.Map`; no tool found these, since the
names and shapes differed, and each is now written once. `deadcode`, `unused` and `dupl` found
nothing more in the product; a count of identifiers found one unused method of the simulator. Five one-line doublings of a
delay stay as they are, since the backoff library is longer at each place. The API's types are aliases into `internal`, so
`go doc` shows no methods for them; apps.md gives the commands that do.
