# The checker: what counts as an excuse, and how we know that it can fail

## Judging each change as it arrives

A final comparison misses a lost update once its record is deleted, and a doubled change whose second
application is harmless. So each change is held against the simulator's history on arrival.

The first plan was an order-free digest of (path, CID) for each repo, which needs no memory. It cannot
name the record that differs, and the first thing anyone wants from a failure is that name. The checker
instead asks the simulator for the true difference and merges the two sorted lists. The price is that it
holds a 2 GB repo's 6M ops in memory while it compares them.

Cost on one core of a shared machine, socket to verdict, three runs of `GOMAXPROCS=1 go test ./sim/check
-bench Judge`: 427,000 to 470,000 records/s with `detail=ops`, and 230,000 to 256,000 commits/s with
heads. So `encoding/json` is enough, and no faster decoder was added. The timed consumer is a separate,
heads-only one, because a large snapshot would otherwise stand in front of every commit behind it.

## When is a repo loaded?

Commits of a repo that is not loaded yet are not timed, so this definition decides the main number.

| Loaded when | Problem |
|---|---|
| The host has sent the export | The time to verify and publish a first load becomes the lag of the commits that fall in it, though the repo was not there to apply them to. |
| Its first change is on the feed | The mirror excuses itself: it can download everything and apply it whenever it likes. |
| On the feed, but at most 10 s + 20 µs a record after the export | Chosen. |

The cap mattered in the very first burst run. The nodes downloaded all 400 busy repos in 10 s, and then
held some of them for 80 s while backfill yielded, with 4 GB resident each. Judged by the feed alone, that
wait would have shown only as a lower timed share. With the cap it showed as 43 s of lag.

## When is a snapshot owed?

"Any snapshot after damage is fine" would let a mirror throw away its buffer and fetch twice. A snapshot
must therefore span a commit that the stream could not have brought. Commits that only waited behind a
gap are not timed, but must be replayed one by one.

This rule is what catches a cursor saved ahead of its events. The mirror repairs that loss by itself, so
the final state is right, and the needless snapshot is the evidence.

## Counts under load

A sum across shards is no snapshot, so it cannot be compared with one number. Each repo may be in it at
any true revision between the one that the feed had shown when the read began and the last one scheduled
when it ended. Adding up the ranges gives a bound, but half of a 2 GB change would fit inside that. So
the repo with the widest range is kept as a set of exact values.

## Planted bugs

Each was a one-line change to the engine, run once.

| Bug | Scenario | First violation |
|---|---|---|
| No signature check on the stream | smoke | forged: the account made no such commit |
| No chain check | smoke | a commit was skipped |
| A resync emits no deletes | smoke | names the record whose delete is missing |
| No old record on an update | smoke | the old record is not the one that was there |
| Cursor 100 frames ahead of its events | smoke | a snapshot folds 7 commits that the stream brought intact |
| Reads skip the leader's confirmation | small/chaos | a revision had been seen, and now the answer is older |
| A listed revision is trusted after 1 ms, not 3 s | small/chaos | **survived** |

The survivor still leaves the engine's 500 ms wait before any fetch. The likely reason that it survived
is that no commit in that run was so far behind a listing. No scenario yet delays the stream against the
listings on purpose.

## Where the checker was wrong

- It refused `deactivated` for an account whose deletion was claimed but not confirmed. The engine says
  that on purpose, since consumers erase on `deleted`. A purge still needs a true deletion.
- It called the sound commit that ends a `bad-key` fault forged, because the simulator gives both commits
  the same label.
- It demanded that search find malformed posts, such as one nested 20,000 deep before its text.
- A commit that was already a minute late when a node was killed was counted among the fault's, and so
  left the healthy maximum. Its wait before the fault now counts.
