# Finds: the feed, loads and resyncs after the work on speed

An independent, model-run test of the changes since 39da95b2. No confirmed write was lost, and no wrong, doubled or hidden record was sent. It found two new waits. Both are on the unchanged programs, and neither shows on 39da95b2.

## feed-1. A consumer is not sent some loaded repos while their shard is quiet

- **Promises:** FEED-1, B15.
- **Trigger:** three nodes, `--chosen`, one shard, one consumer on a follower. Seven idle accounts are tracked. As the first arrives, what that node sends to its peers is lost for 0.45 s, and it is paused for 1.5 s.
- **Got:** the consumer stays connected and gets its heartbeats, but lacks 4 of 7 repos a minute later (`repos_left: 4`, `behind_seconds: 0`). The shard's next commit brings them.
- **How often:** 8 of 11; the node is drawn at random. **Controls:** 0 of 12 on 39da95b2, 0 of 4 with no fault, 0 of 8 with the fix (in a ninth the node closed the connection).
- **Cause:** 8ea03c60. A page that ends with a grant is never `AtEnd`, so it has no `Loads`. `readTail` then finds `t.log.Head <= From.Log`, and calls `askForRepos` with the `l.loads` of before the grant. `has > l.loads+l.grant/2` holds until the log grows.
- **Reach:** narrow. More repos than the grant must land between the request and its notice, and be the shard's last entries. With no fault `l.loads` was seen stale (in a build with prints), but some 70 runs did not stall. Tap has the same reader, but did not stall in 12 runs with the fault.
- **Fix:** take `l.loads` from the tail in that case too (`grant-stall.diff`). **Script:** `grant-stall.sh`.

## resync-1. While the relay is down, `resync` waits six minutes

- **Promise:** TIME-6 (`monitoring.md`: "fetches a repo, or all of a host's, at once").
- **Trigger:** the relay is down. A repo makes a commit that no stream carries, and the operator orders its resync.
- **Got:** the old revision is still served after 35 s, in 5 of 5 runs: one node or three, with or without `--relays-only`. One longer run got it after 6 min 0 s. `/v1/repos/{did}` meanwhile says "in the queue for repairs".
- **Controls:** about 3.3 s on 39da95b2, and with the relay up or idle. With the relay 20 s late it takes 24 s, as intended. First loads beside a waiting host's resync are not held up.
- **Cause:** 46125bbb. `awaitStream` now ends only when `streamsMayBring` gives up, which for a relay that is down takes `streamPatience`. The journal names this cost for a late relay, and the manual does not.
- **Fix:** bound an operator's wait when no relay is connected, or correct the manual. **Script:** `resync-wait.sh`.

## Second reading of the changed tests

Those of `changelog`, `engine`, `feed`, `hosts/dispatch`, `shard` and `store/layers` are as strict as before, or stricter. In `sched` and `query`, these went with the rules that they tested:

- Two tests of slow syncs are deleted. Their successors test the flush backlog and a fixed 2 MiB. `mostOnItsWay` no longer checks offsets, which `WriteBack` no longer passes.
- `TestReadsYieldToLateCommits...` lost its case of late commits with `Crowded`. The test of the floors now covers that.
- **Looser:** `TestOlderWorkEndsFirstButAHugeRepoHoldsNobodyUp` had a fixed 1 s. Its bound now comes from the product's own `floorTime`, so it follows any change of the floors.

## What held

Three recorded runs, with faults from the first load on: 18,800 commits, and 43 kills, stops, pauses, cuts, wipes and drains. Five kinds of feed consumer, Tap and Jetstream were checked. They showed only tap-4 and witness-2, which are known. In the run with two shards, the recorder asked for three parts, so its Parquet view and split consumers say nothing.
No fault was found by reading in the leader's private reads, the recent tail, rounds or the dispatcher. Private reads were run only through Larkfeed's counts.

## Leads

- An account that was not yet loaded stayed `takendown`, with its next check five minutes later, after the relay's event had lifted that (once, during a cut). By reading, an old row of the relay's list came after the event, and `Activated` records nothing while `Rev` is 0, so the fix for record-9 does not apply.
- Not tried: a spared node's pages from the leader, the index that it puts off beside an erasure, and loads that are surely brisk enough to gather.
