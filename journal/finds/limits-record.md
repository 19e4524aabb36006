# Finds: a record of what clients send and get (4dd160dd)

Under faults of nodes alone, no confirmed write was lost, and no wrong record or skipped commit was served. Side-loaded entries and the files of packs and stages held.
One find loses data, but it needs damage on two disks. The other two are wrong answers.

    BIN=... ./run.sh record-9 [-control]     # or record-10, record-11. Prints BUG and exits 1 if it is there

Each runs the unchanged `$BIN/larkfeed` in a network namespace of its own, for one to three minutes. It needs Go, root, `unshare`, `ip` and `nft`. The recorder also needs `$BIN/atmirror`, Python 3.9 and DuckDB 1.5.
Causes are by reading, and no fix has been tried.

## record-9. A page of the relay's list undoes the lifting of a takedown

- **Promises:** ACC-3, and `internals/accounts.md`: "Its event lifts one at once". CORE-15, as the account is then left out of answers with no mark. It stays within B5's ten minutes.
- **Trigger:** no fault. The relay lifts a takedown while a page of its `listRepos`, which takes a second, is on its way. The list is read again and again, and a stall of the shard widens the window.
- **Expected:** the account stays shown. At worst it is hidden until the relay has been asked.
- **Got:** it is shown, and a second later `takendown` again, and its commits wait. The mirror asks the host and the relay, both call it active, and it still stays hidden, with the next check five minutes later. No alert is raised.
  In the scene the list's next reading ends it after 94 s. A large relay's list is read daily, so by reading it is the five minutes there.
- **How often:** 2 of 2 (one node, and three). All three recorded runs with slow listings (`-cold`) also ended with an account hidden like this; one was traced to a page. **Control:** lifted just after the page, it passes.
- **Cause:** the event leaves the entry `lifted` and `TakenDownAt` 0. `Relayed` (`internal/actor/relay.go:183`) takes the older row for a new takedown, and sets `Heard`. `DoubtsLifting` (`:113`) then distrusts the relay's fresh answer, because `TakenDownAt` is 0 and `Heard` is a takedown.
- **Fix:** let a row that follows a lifting's event only have the relay asked, and believe that answer.

## record-10. `staleness.live` stays true while the relay and the hosts of nearly all accounts cannot be reached

- **Promise:** OPS-11, and `guides/monitoring.md`: true only while "at most 1% of the recently active repos are a minute behind". A further cause of live-1, which this commit's fix does not cover.
- **Trigger:** the relay and the two large hosts answer the mirror with 502, as when their operator blocks it. Their accounts go on committing. One small host's own stream still brings one account's commits.
- **Expected:** false. The same status has the alerts `StreamDown` and `HostsUnreachable`.
- **Got:** `"live": true, "overdue": 0` for as long as it was watched (5 minutes), with 17 of 18 active repos over a minute behind.
- **How often:** 3 of 3 (twice on one node, once on three). **Control:** with that one account idle, it is false.
- **Cause:** `internal/server/staleness.go:62` takes one timely commit from any host's stream for the flow of the whole network. Only listings can then correct it, and those fail too.
- **Fix:** with every relay down, weigh the hosts whose streams are connected and on time against all active repos.

If the large hosts' streams are only refused or 90 s late, and their listings work (`-scene live-mute-hosts`, `live-late-hosts`), a listing turns `live` false after 60 to 65 s.

## record-11. First-seen times that two replicas hold are lost, and the feed's consumers lapse

- **Promises:** B17, CLU-13 ("damage heals from a peer"), FEED-4. `reference/apps.md` admits the loss only "if damage destroys a time on every replica".
- **Trigger:** three nodes. The leader has 64 KB of bad sectors in one repo's pack. One follower is down for ten seconds. The other has that repo whole, and bad sectors in another repo of the shard. A client reads the first repo.
  With all three up, it takes damage in a different repo on each (`-scene times-three`).
- **Expected:** the repo is mended from a replica that has it whole, or the mirror waits for the third node.
- **Got:** the log says "no replica has a sound copy of a repo". 27 of 301 times are lost on all replicas, as the mend replaces the two sound copies. A consumer that saves its cursor gets `CursorLapsed`.
  The shard builds Larkfeed and the backlinks again, and counts fail meanwhile. Before this commit such a mend was, by reading, heard of by nobody.
- **How often:** 3 of 3 with a node down, 2 of 2 with three damaged. Nothing was lost in two runs in which a delete of a damaged record met the damage, since the host could then mend nothing. **Controls:** with one wholly sound follower up, nothing is lost, in both forms.
- **Cause:** `treat` (`internal/scrub/damage.go:150`) has just learnt that a peer has this repo whole. But if no live peer has the *whole shard* whole, it falls through to `MarkDamaged` (`:166`), and `findSource` leaves out nodes that are down.
  The leader then packs the host's export with the times of its own damaged copy (`internal/shard/change/records.go`, `Pack`).
- **Fix:** before marking, hand the lead to a replica that has the repo whole, whose `Reprieve` mends it with its times.

**The same wrong verdict needs only one damaged disk** if one follower is down and the other restarts just after the leader has met its damage (`-scene times-away`, 4 of 4). `treat` counts peers that did not answer as unsound,
while its own check waits for them to return. Nothing was lost in those runs: the damaged node was rebuilt from a peer within 4 s, and no mend from its copy came first. That step has a peer read its whole shard, so by reading the mend wins at real sizes.

## The recorder and the checker

`checker/` is that of `../witness`, whose README describes it. These are new:

- `-pad` and `-bigs`: records with noise, and a steady flow of large repairs, so that entries are side-loaded.
- The faults `spoil` (one node's files of packs and stages are flipped, cut or deleted), `low` (a disk is filled; needs `-power`) and `narrow` (a link of 300 KB/s).
- Reads of `hits` (with `-word` and `from:`), `sort=top` and `active`. With `-program batchreads`, built from `scenarios/batchreads`, also `Repos`, `GetRecords`, `RecordLists` and `ScanEach`.
- First-seen times: every live create has one, it is possible, and all consumers get the same for a record's whole life. A node's log may speak of damage only after a fault that did some.
- `-scene hammer`: no consumers, quick faults, whole exports from every node, and erasures whose bytes are then sought in all the nodes' files.

```sh
BIN=... KEEP=out checker/run.sh -program batchreads -shards 4 -repos 60 -rate 40 -pad 1500 -big 400 -bigs 4 -power -faults power,powerall,kill,pause,cut,pair,narrow,spoil -args --log-limit=32MiB
BIN=... checker/run.sh -scene hammer -shards 4 -repos 40 -pad 3000 -big 400 -bigs 6 -gap 3s -power -faults power,powerall,kill,pause,cut,pair,term
```

`plant.py` spoils a record in 27 ways, five of them new, and all 27 were caught. It needs a run without `-cold` or `-collections`. Nearly every run still fails on the known tap-4, tap-9 or witness-2.

## What held

Nine recorded runs of 100 to 150 s, on one to five nodes, mostly with two faults at a time: about 31,000 commits and 230 faults. They shared four cores, so their times say little.

| | About |
|---|---|
| Faults | Kills, stops, pauses, cuts of ten kinds, power cuts of one node and of all, wiped and old disks, drains, full disks, and damaged indexes, packs and stages |
| Settings | Three first loads under faults, zones, changing collections, a 32 MB log, and a rolling upgrade from the last release, back and forth |
| Reads | Over 70,000 counts, 1,300 of `hits`, 1,500 batches, and 18,000 reads of repos |
| Consumers | Over 130,000 changes of the feed, 430,000 events of Tap, 870,000 of Jetstream, 130 replays, and 1.2M first-seen times |

- Five runs of `hammer`, on one, three and four nodes, read 3,100 whole repos and made 104 erasures. Each erased account's bytes were found on a disk before, and on none at the end.
  With no fault they were gone when `erase` returned (37 of 37). Three times under faults a node still had them then, each time within seconds of a restart, pause or cut.
- jet-1 is fixed: `-scene jet-purged` passes.
- Known bugs came again: tap-4, tap-9, witness-2, record-5 (one run needed `trust-disk`), and a wait like K122's. The scenes of witness-1 and 3 to 5 were not run.
- Two flags were the checker's: a `from=now` consumer that began before a repo's first load (not mended), and `RepoNotFound` for `from:` an unloaded account (mended).

**Not judged:** all that `../witness/README.md` lists so. Also: the five seconds and any speed; `Handles`; phrases, `lang:`, dates and `cutShort` in searches; first-seen times in Parquet and the sinks; the order of unliked posts under `sort=top`.
The three runs with `-cold` never settled, because of record-9, so consumers' end states were not judged in them.

## Leads

- record-11 with one damaged disk, on a shard so large that a peer needs seconds to read it.
- `/readyz` passed once after 8 s of a one-way cut, while another node restarted. Two more such flags came beside a pause or a restart.
- Unless `live` is weighed as record-10 proposes, a large host whose listing takes minutes may keep it true for longer than the 65 s of the small ones here.
- With one node down, a leader that finds damage discards its whole replica, and counts failed for seconds on a shard of a few MB. A real shard would stop for its whole rebuild.
- `Abandon` (`internal/shard/change/change.go`) releases a change's files while its parts may still wait in the open entry. The window looks far too short for the collector.
- Not reached: files of packs that fill (256 MB), bodies beyond `flushBodies`, a disk with no free byte, and backups or a salvage beside the collector.
