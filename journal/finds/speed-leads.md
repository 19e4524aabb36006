# Finds: leads, backlogs, the Raft log and rollouts (618f096c)

An independent, model-run test of half an hour, on four crowded cores. No confirmed write was lost, no commit was skipped, and no wrong record was served. The three finds are waits, and all are new since d3119853.

The scripts run the unchanged programs of `$BIN` in a network namespace of their own, and need root. `build-app.sh` builds the app for leads-1. Causes are by reading, and no fix has been tried.

## leads-3. A host's `resync` stops all of a node's repairs while that host's relay is down

- **Promises:** B10 and TIME-9, by which one host's trouble delays only itself. The fix's own page allows only a slower change of collections.
- **Trigger:** two relays carry different hosts, which have no streams. One goes down. The operator resyncs one of its hosts, where some hundreds of repos have new commits. Then repos on the sound relay's host lose a commit.
- **Expected:** they are repaired in seconds. **Got:** they stay "in the queue for repairs", for 325 s in the one run that was watched to its end.
- **How often:** 3 of 3, on one node. **Controls:** it passes with no order, on d3119853, with a host of 170 repos, and with `collections set`, which has other slots.
- **Cause:** since 46125bbb a download waits in `awaitStream` (`internal/shard/resync/fetch.go:140`) for up to six minutes, and keeps its share of the node's 256 slots for repairs.
- **Fix:** give up the slots while waiting, and bound a queue's waiting jobs, as `Aside` does.
- **Command:** `SHARDS=2 python3 repairs_wait.py resync [--one-host] [--control]`

## leads-2. `resync` takes six minutes while the relay is down

- **Promise:** TIME-6, and `guides/monitoring.md`: it fetches "at once".
- **Got:** 349 s, for a repo whose host has no stream. d3119853 took 3 s. A change of collections stood still as long, idle repos included. One run of each.
- **Cause:** the same wait, which is meant. Only the journal tells of it, and `known-issues.md` still lists the folds that it ended.
- **Command:** `SHARDS=2 python3 resync_waits.py [--collections]`

## leads-1. Going back from an app's live version never passes `/restartz`

- **Promises:** `reference/apps.md` ("To go back, run the earlier program"), the cure of `AppMissing`, and the procedure in `guides/cluster.md`.
- **Trigger:** plain use. Version 2 is live on all nodes, and version 1 has been retired. Each node in turn gets the earlier program, once its `/restartz` passes.
- **Got:** the last node still says 503 after a minute, "restart another with its program first", and nothing ends that. The two others refuse the app's reads meanwhile. By reading, the chart waits out its ten minutes. Restarting it anyway ends well.
- **How often:** 2 of 2. **Control:** a second roll that keeps the program passes.
- **Cause:** `SafeToRestart` (`internal/engine/programs.go:32`) cannot tell going back from a rollout. The answer is true, but neither it nor the manual gives the way out.
- **Command:** `SHARDS=4 python3 going_back.py [--control]`

## What held

| Run | Result |
|---|---|
| `saturated.toml`: three slowed nodes up to 62 s behind, with a kill, a pause and a stop; and a milder run | 685,000 commits, each singly, with no fetch |
| `saturated-mixed.toml`: the same, with one node on d3119853 and two built without cgo | 266,000 commits, with no fetch |
| The recorder: 14 power cuts, three of them of all nodes, among 29 faults | Nothing lost |
| The recorder: upgrades from d3119853 and back, also with a node away and with changing collections | Nothing lost |
| Six recoveries, most of them interrupted, and `given_up_layout.py` | Passed |
| `rollout.py`: the only node with a new app or version is stopped in mid-build | Commits went on, and the build was dropped |
| Builds | An app in a module outside the checkout runs. Without cgo, `larkfeed` compiles for Linux on both architectures and for macOS on arm64. |

The recorder's checker predates Tap's mends. It still flags tap-4's order in every run, and witness-2's counts in four of five, for up to 0.5 s, and tap-9 in one upgrade. None was traced.
In one run Tap's client ended without two accounts' records: a mend had sent `deleted` while they were hidden, and the run ended before the five minutes that `tap.md` allows for the rest. Two runs that waited so long ended right, but may not have met that case.

## The changed tests

| Test | Verdict |
|---|---|
| `virtual.TestOneNodeBehindChild` | **Looser,** as the new planner needs: any number of leads may leave at once, and the last one too. Nothing bounds that now. It is stricter in that none may return. |
| `cluster`'s `loadedModel.run` | **Looser:** it no longer demands one move at a time while a node is behind. One test keeps that for moves for balance. |
| `TestANodeThatIsBehindIsRelievedUntilItsWorkEnds`, now `TestASlowNodeSoonHas…` | **Looser:** "nothing moves" is watched for 4 minutes, not 20; the slowest nodes may have 16 moves; the bound on `Busy` is gone; leads may take 5 minutes to return, not 2. Stricter in lag, and in its cases. |
| `TestAShardThatFillsAnyNodeIsLeftToWork` | **Looser** at first, with 4 moves for 2. Then it allows none for 15 minutes. |
| `TestNothingMovesWithoutCoresToSpareOrForAMoment` | **Looser:** the peers are now 95% busy, not 85%, so the case with a little room is gone. |
| `TestANodeThatHasTakenTooMuchGivesItBack` | **Lost its upper bound on moves,** which caught leads that go to and fro. It gained a bound on lag. |
| `TestANodeThatIsBehindStaysFit…` | Expects 0 leads for 1, and is as exact. |
| `replica`'s `TestAGroupThatMeetsAForkOfItselfDoesNotCrash` | The fork may no longer campaign. A new test forces that case, so the pair is as strict. |
| The others in `cli`, `actor`, `cluster`, `replica`, `engine` and `virtual` | Additions, or the same demands |

## Leads

- leads-3 with a relay that is only late, or with a node's own backlog, whose wait has no limit. Likewise a change of collections against first loads.
- A node that went back to d3119853 within a second of its upgrade logged "the node's index is damaged", for a missing `.run` file, in two upgrade runs of three. The manual promises a rebuild, but not an error.
- By reading, `/restartz` passes if the apps' versions cannot be read within a second (`programs.go:48`).
- By reading, with more nodes than copies, a version stops being live once one shard has gone back. `/restartz` and `AppMissing` then overlook the shards that still need it.
- Not tried: the Dockerfile, cgo on macOS or arm64, the limiter's `heir`, and a saturated node with one slow shard.
