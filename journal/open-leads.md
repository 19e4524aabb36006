# Open leads

`finds/limits-*.md` and `finds/growth-*.md` have the reports of independent, model-run tests, each with leads of its own. `bugs/` has each fix, attempt or argument. `git grep ExpectFailure` finds the open bugs' tests.

## Start here

`finds/speed-*.md` are the newest reports, with leads of their own. No fault has been tried at full load since 4dd160dd.

### Lost or wrong

A dagger marks a test that is expected to fail. The others have none yet.

| What | State |
|---|---|
| Tap's app keeps a deleted record | If a node dies just after a late write, a webhook outlasts its timeout, or a clock jumps near a fault (`tap-mends.md`). At version 7, tap-3, 5, 6 and 8 remain. |
| Tap's consumer lapses | If one repo fails over one event a second, or moves keep restarting a failing event's five minutes. tap-7 and tap-10 are not fixed. |
| fold-1 † | A full inbox or a change of key folds waiting commits (`bugs/a-fetch-of-a-healthy-repo-overtook-the-stream.md`). So does a late relay that has been quiet, and any resync past the eighth on a node while a relay is late; the last has no test. |
| last-3 | A cached "active" undoes a listed takedown whose event was lost, for up to twice the cache's life, and six minutes at most. |
| counts-9 †, public-4 | A `track` before the purge has ended needs a flag in the repo's state. A labeler that refuses `*` was not attempted, nor were marks-1, labels-2, keys-1, tree-1, resync-1 and jet-2. |
| The new marks (`owed-marks.md`) | **No independent test has tried them,** and their cost to reads is not timed. Every deactivation raises `accounts` until its withdrawal ends, so a whole network may carry it often. The feed, exports and Tap still refuse a filter on a cut-off node's own word. A relay that fell mute is unmarked for a second after a node's return. |
| Other skips | `finds/limits-waits.md` has four untraced runs that skipped commits. After a change of leader in an outage, a host whose clock is over six minutes slow is not awaited. A host's stream whose owner moves before its place is saved can leave a gap. |
| record-10 † | `live` stays true while only one small host is heard. It needs the one measure of `live`. |
| trust-2 † | No fix was tried. Trusting an old disk loses orders without a bucket, or if that is down for 30 s. An account that is chosen seconds before a loss is in no list, with no mark. |
| A given-up replica | If it was paused in an idle shard, it is noticed only at its first read, and `erase` trusts its counts until then. |
| K168 † | Only the limit has moved, from 5 to 8.5 minutes, for announced deletions. |
| lists-1 † | Only in a shard that 886c3343 raised, that never had a list, and whose 64 oldest packs have all been rewritten. |
| K104 †, K178 † | A wrong `--nothing-lost`; a client that stays away for longer than a fast clock's error. |
| harm-5 † | A later file that is named like the node's own is deleted. Pebble's own `.log` files are empty, which would tell them apart. |
| ranges-1 | Below version 8 a batch is read item by item. |
| record-11 | A replica that is down is not waited for, even if it has the only sound copy of a repo's first-seen times. |
| The lake's mark | It can miss a spell of `partial` between two of its questions (`lake-readers.md`). `erase` does not wait for a followed folder. |
| K179 | A user's own insert into a counting view's table can pass for a step that was cut short. |

### Stops and delays

- A slow or hanging repo still fills its shard's room: stress-3's second half †, app-1 and huge-1.
- **No independent test has tried the owner of disk space** (`disk-space-has-one-owner.md`). Inboxes go by the leader's disk, so they can fill a much smaller follower. Fetches under 16 MB claim no room, erase-1 is untouched, and the random tests have no small disks. stress-2's script races in its set-up, and passes only with a pause there.
- waits-6 † and waits-7: twenty long downloads, or 150 accounts that hang, hold a host's repairs for over ten minutes. A repo that finds its route down still counts that as its own failure. The other routes and the directory have not been checked for crawl-1's mistake.
- rows-1 to 3 (`finds/limits-rows.md`): two kinds of ClickHouse view still stop the sink after a crash, and a correlated `LIMIT 1` fails on the lake's view.
- On a store that takes both of two racing writes, the lake's view can go back in time, and its guide does not say so.
- harm-4: below version 8, status advises a `trust-disk` that frees nothing.
- By reading, a voter of a given-up shard that restarts without a seal waits until the given-up node has stopped.
- In stress-1's scene, 9 to 13 of 40 steady slow readers are cut off, before and after the fix.
- A full node's time to build its index again at its first start on this release is not measured.
- By reading: a deletion that a poll has found, and whose event comes later, waits 8.5 minutes from the denial, which can pass the ten. A node that wakes between `trust-disk` and the first controller's commit still spreads a given-up layout.
- A host that counts by address in windows of 1 s can be overrun by a node that begins late. Once, an account that was not loaded yet stayed taken down for minutes after that was lifted.
- By reading: after `setApart` a bucket's ledger is empty, and a first reply without a count lets it go at its old pace. While a relay is late, each busy repo's fetch for more collections keeps its slot for that long.

### Tests that have failed now and then

Repeat a changed test's **whole package**: 39da95b2 was refused for a test that passed alone (`bugs/a-pooled-channel-left-its-bubble.md`).

- `lake.TestRivalsSpoilNothingInAStoreThatTakesBothOfTwoWrites` found two bugs, and has passed only 65 times since.
- These had fewer than 100 repeats: `TestDelaySeeds` (80), `TestNoStreamIsAwaitedForEver` (15), Tap's large random test (30), the settings' test (25), and the ClickHouse and PostgreSQL tests (11 to 32).
- Of the nine fresh seeds that failed on 4dd160dd, seven pass now. `TestUpgradeSeeds/63201010` never failed again, and which hole 63101500 met is not traced.
- `TestAFlippedByteIsNeverServedByOneOfThree` with `.sst` at version 7, which is not among its cases, emptied the whole disk once.

### Owed to the rules

- **No test that is expected to fail:** the jobs with no bound, the resync's six minutes, the rollback's `/restartz`, public-4, and each row above that has no dagger.
- **No independent test:** the new marks, the owner of disk space, the cap on waiting downloads, the grant's fix in its final form, and the limiter's two fixes. The two tests of the speed changes had 28 minutes each.
- **Not seen to fail without their change:** the tests of the write budget and of rollouts, T6, and most of those of keys and of the feed's tails. `TestFewDownloadsWaitLongForAStream` tests only the new cap; the finder's script shows the fix.
- **Under 100 repeats:** `small/slow-node.toml` (21).
- **No second reader is on record** for the shorter `audit/drill/play.go`, `audit/judge/channel.go` and its test, `examples/languages/apply_test.go`, `layers/mergerows_test.go` and `query/turns_test.go`. The last lost its case of fewer turns, with that mechanism.
- On the final code, the upgrade from d3119853 has run only as `upgrade/small.toml`, once. It passed.

### Tests that are less strict

The readers' verdicts are in `finds/limits-harm.md`, `limits-tap.md`, `limits-waits.md`, `limits-rows.md` and `limits-last.md`.

- Six tests of the planner are looser, and none bounds leads that go to and fro (`finds/speed-leads.md`). `TestOlderWorkEndsFirstButAHugeRepoHoldsNobodyUp` takes its bound from the product's floor.
- No second reader has seen the changes to `TestDeadHostsAreOnlyTimers`, `TestATableIsCompactedOnceNothingNeedsItsDamagedBlock`, `TestConsumerTakesEachChangeOnceAcrossNodes`, the spool's test of room and the shard's test of the export's pace. All were in the set-up.
- Two tests allow a purge 8.5 minutes, for 5. The engine's tests of gates start at version 7, and no longer at 6.
- Seven of Tap's deleted tests of holds had no equally strict successor, and four gaps have tests since. Three of the four tests of the old waits have weaker successors.
- `TestALoneNodeSaysWhatItCannotRepair` lets a merge end two of seven damaged stages before any is reported.
- The test of a quorum of damaged logs ends with one voter.
- The guarantees gained two limits: commits that a relay withholds for over six minutes are folded, and a repair waits for a node's own backlog.

## Speed (`where-the-time-goes.md`)

**First,** from the runs at full size:

- `one-machine.toml` takes 0.88 of d3119853's time, where half is wanted, and a commit 1.3 times 886c3343's CPU. Gains on four cores did not show at full size, so profile there.
- `burst/wide` times 60 to 64% of its commits, and its p99 was higher than d3119853's in all three pairs, on a busy host. Try the gate's `targetLatency` at 8 ms.
- Jobs that wait for a socket, and finished downloads that wait for a key, have no bound for the node: 34,000 and 11,000 on twelve nodes with a failing relay. After that gap, loads stayed at 300 a second.
- The last tenth of a load takes 100 s, since leads do not follow the repos that are left. Hosts' lists are read 9 to 14 times over during a load.
- A slow node kept its leads for 50 s: the planner's rule for full cores did not fire, and why is not traced. `ramp.toml` catches up at under 80% of its best rate.
- The drill, `cold-restart`, `overload`, `serve` and the group `heavy` have not run on the new scheduler and planner.

**Keys and jobs** (`keys-before-loads.md`, `loads-in-runs.md`)

- Relays that each list a part of the network, with no takedown in their lists, cost each load a question at every other relay. That is `main-job.toml` with three relays. `ListedBy` holds only one relay, so two whole relays that list only active accounts cost that too.
- The export takes 150 s for 3M entries, since each deal waits for the busiest node's cores. A repo costs about 120 µs and 6.5 rows before its load.
- With a silent directory and a silent relay, each first load needs a lookup. That probably makes a load's last 3% slow in a simulator with no traffic.
- First listings and lookups now wait for the first 3 to 5 s of a slow, long export. `first-load/*` and `stampede` were not rerun, and `slow-hosts` was at 1.07 of its limit of 1.1.
- A permit can lapse while its load waits for a core. Once 2,048 jobs wait for keys, a repo that has one can stand behind them. A node keeps 4,096 idle connections.

**Writes** (`what-a-load-writes.md`, `a-slow-follower.md`)

- Small merges' pages fill much of the memtables, and merges of layers are 7% of the CPU late in a load. Bodies under 64 KB are written twice.
- Memtables of 256 MB cut the store's CPU by a fifth and its bytes by a quarter in a replay. They were not tried against `resync-race`'s limit on memory.
- The log's window and the disk's room no longer follow slow syncs, and have not run on a capped disk since.
- A spared node answers counts and searches itself, also while its index is put off.

**The gate and the pool** (`the-gate-by-measured-time.md`)

- `overload.toml` and `serve.toml` have not run with the new gate. In a backlog the pool's workers can all queue for one shard's locks; `pool-by-shard.patch` lost on four cores, and has not run on eight.
- The reads' queue and the strangers' line are still apart from the gate. `Chore`, `Begin` and single yields cost a guessed millisecond, and the count of busy goroutines misses calls into C.
- A node that leads nothing never learns that it is late, so its reads keep half the cores. A slow follower passes its reads to the leaders, so one search can become three.

**Leads, the feed and commits** (`relief.md`, `catching-up.md`, `shared-pages.md`, `a-commit-against-the-release.md`)

- The reader of a cluster of four or more takes a shard that reads less than once in 3 s for a stopped one, so it may replay under a general overload. The meter of a quota has run only on made-up files.
- A moved lead loses its shard's filter of DIDs for the rest of a first load.
- A slow node that keeps its leads still makes their pages. No test shows that a relieved node is spared them.
- During a first load, and for 10 s after, a new account's first commit can reach a consumer inside its snapshot.
- Outside a burst two entries in five hold no live commit, and could wait 60 ms. Huge pages were not measured on a machine with fragmented memory.

## Worse than 886c3343

These figures are of 4dd160dd. `where-the-time-goes.md` has later ones.

| What | State |
|---|---|
| A load runs at 0.72 to 0.84 of the rate in `burst/wide`, and costs 1.05 to 1.34 times the CPU | The index's takings are 18% of a node (`the-slower-load.md`). The nodes use about 16 of 24 cores in the burst, even with the scheduler's limit raised; that is not traced. In `serve/deep` the rate is level, for 1.21 to 1.28 times the CPU. Part of that gain is only that the scrub's first comparison now comes later. |
| A node keeps 1.21 to 1.27 times the bytes in `serve/deep`, and by a model up to 1.6 times what 886c3343 settles at | The limit is 1.4. The two builds have not both been left to settle (`posting-lists.md`). |
| In `serve/deep` the p99 just after the restart of all was 1.63, 2.16 and 1.22 s, against 1.26, 1.88 and 1.52 | Three earlier pairs had 1.13, 1.34 and 2.19 against 1.84, 1.78 and 2.07. The median, and the p99 without readers, are a third lower in each pair. |
| **A live commit costs 1.22 to 1.37 times the CPU** in `cost.sh`, and writes a third more | The shorter beat explains a tenth, and Larkfeed's version 5 about 4% (`convoys.md`). The rest is not traced. |
| `getRecord` at 50,000 a second has a p99 of 34 ms, and counts of 100,000 posts 30 ms | One run of `serve.toml`, whose limits are 20 ms. Its flood of searches now passes, with 0.16 s of lag. |

## Wrong answers that are left

Each has a real attempt in `bugs/`.

| What | State |
|---|---|
| K106 for stale rows | Checking the root at each read costs 8 to 10,000 times the read. |
| K114, once the return's entry has left the log | No exact evidence is left. |
| A hidden, damaged repo that an earlier release's build of an app skipped | It has no mark, so it waits for its account's return or the app's next version. |

The fixes of wrong answers were meant to remove more lines than they add. They **add about 350**, before the last testers' fixes (`lines-of-the-fixes.md`). More must come from one log of orders and one path of recovery.

Of 250 outside cases, 236 pass (`finds/growth-final-releases.md`). Seven must look in `*.packs` too, and K168 needs `KeepPrivateKeys`. The other 14 are known, outdated or unfinished. They ran before the last tuning.

## Voters (`sealed-starts.md`)

- **A wipe that overlaps another machine's reboot waits for `trust-disk`, even with all nodes up.** A rule that went on was built and reverted: with one old disk it lost confirmed writes, and told nobody. The disks are the same in both stories, so only evidence from outside them can help.
- Thirty recorded runs at 40 commits/s lost nothing (`finds/growth-final-record.md`). The two in which a wipe met a reboot needed `trust-disk`. They found record-7 and record-8, whose fixes no recorded run or second reader has checked. That checker now allows 5 s for a purge to reach the feed after `untrack`; nobody else has judged that.
- On three nodes, a node that ends before it has noticed another's loss waits about half the time. Otherwise one machine that is put back with its memory would lose a write.
- `stop-pair` failed once and `stop-restart-term` once, on crowded cores. Neither is traced.
- Overloaded runs send 16 or 17 requests in a window that allows 15. In the two that were traced, a request arrived up to 0.73 s after its permit, and none was early.
- `audit/` lacks the dense recorder's checks of Jetstream, backlinks, rankings, labels, zones, clocks and upgrades (`one-recorder.md`). None of its random runs, on two starved cores, was free of flags for lag or `--host-limit`. In two, an account that migrated during the first load was late; that is not traced.
- Once, `/readyz` passed on a node that had been deaf for 14 s.

## Lag and load (`scheduler.md`, `live-pool.md`, `overload-scenario.md`)

- `burst/wide` had a p99 of **1.21**, 0.13 and 0.10 s against 886c3343's 0.96, 0.63 and 0.45. The first pair's host was busy, but a stall of 0.77 s also came on a quiet one; neither is traced. While a node is killed it had 0.26 to 0.28 s, which is half in one pair of three. **It still fails:** 52 to 57% of its commits are timed, and 75% takes a million records a second.
- **`overload.toml` fails on a quiet machine too:** its worst 5 s had 0.73, 0.61 and 0.52 of the best rate, where 0.9 is wanted. It does not collapse.
- **The drill's `faults` fails at 15,000 commits/s,** with lags of 6.5 to 27 s in seven steps, and with no loss or wrong answer. One node stayed behind for 130 s on 5.4 of its 8 cores, and no lead left it. `gray`, `procedures`, `zones.toml` and the group `heavy` have not run at full size on these programs.
- `first-load/millions` has not run to its end. Its first 170 s had a p99 of 0.05 s, but 886c3343's 10 s were not reproduced. A consumer's node spends 11% of its CPU or more on seeks in the change logs.
- The floors add up to 2.7 cores on any node of four or fewer. An overloaded node of one core was found unfit during a backup, and leads then stayed at 55, 8 and 4.
- An order waits behind its repo's queued commits, so `hide` and `untrack` time out for an account that commits faster than it is applied (K140).
- While the index is built after the raise, reads on crowded cores were late or refused for 30 to 45 s, and on quiet ones their p99 was 1.3 s for 9 s. Not traced.
- A move of a lead still breaks off its downloads. Elections and an unfit node's own handover do not know which nodes are slow. Nodes that share full cores trade no leads.
- `shard.Leader` has 147 methods: lookups, listings, settings, orders and bulk changes have not moved. `query/turns.go`, `server/turns.go` and the feed keep turns of their own.
- The disk's turns have met a slow disk only in simulation. The first commit after a quiet minute can find 8 MB in front of it.
- Not measured with the scheduler: the huge repo's 69 s, `identities.toml`.

## Bytes written once (`written-once.md`, `side-loaded-entries.md`, `convoys.md`)

- Against d3119853 a record takes 0.60 to 0.63 times the bytes and 0.81 to 0.84 times the CPU. **A commit takes 0.95 to 1 times, where 0.9 is wanted.** Compare with the same Larkfeed: version 5 adds 4%. `convoys.patch` gains 4%, and costs lag.
- A rebuild reaches 31 to 45% of the disk's rate. A load makes 2.5 times as many writes, and has not run on a volume with few.
- **`cold-restart/full` has never passed** (`cold-start.md`). In one run commits resume after 2.6 s, and nothing is looked up needlessly, but no batch of identities is answered in the sixth second. Leads are uneven after such a restart; `favourites.patch` evens them, but was reverted, and did not pass either. `upgraded` has not run.
- Nothing is deleted: old packs and large entries of the change log still need the guards of blob files. Folds, and bodies under 64 KB, still go through the log.
- Fitness does not time the connection for bodies. A follower pulls bodies twice if their entries are sent again.
- A long view, such as a backup, keeps every file that dies meanwhile. A file that is deleted while open, and never written again, is missed until the daily scrub.
- Untracking on a nearly full disk can fill it, as before. Erasing a repo in mid-load takes 70 s.
- Not run: full size, a cold disk, weeks of folds, real `EIO`, and a search of stages for an erased account's app rows. The flush after 512 MB of bodies has no test.

## Counts, rankings and batches (`count-and-rank.md`, `search-syntax.md`, `first-seen.md`)

- `Best` was 24.5, **17.3** and 24.3 times as fast as the old apps, where 20 is wanted; the old time varied, and its own was 194 to 225 ms. Three earlier rounds had 23 to 24. PostgreSQL still ranks twice as fast.
- In `serve/deep`, ranking a common word takes 0.7 to 1.4 s, and at six a second **67 to 87% go unanswered**. It rereads the counters' pages in two to four batches. `ScanEach` of 25 prefixes and a page of 250 records meet a p99 of 50 ms at no rate. Searches for a common word have fallen from 1,600 to 2,300 a second to 570 to 800, measured on different machines. That is not traced.
- Phrases and `from:` are counted among the newest 10,000 candidates, and say so. A `ScanEach` of 10,000 prefixes takes up to 10 s in a flood.
- `serve/batches` times `Handles` without verification, since simulated handles end in `.test`. CI only parses `small/batches`. ClickHouse has no column for the first-seen time.

## The index and reads (`node-index.md`, `reads-at-depth.md`, `reads-outside-the-store.md`)

- Posts are numbered only in stages (`posting-lists.md`). Counters placed by their key served 1.7 to 3.1 times as much with filters off, in one usable run on a noisy host; repeat that (`keyed-counters.md`).
- The totals' cache stays, and so do spare merges of commits' layers. Rankings, `Get`, `Lookup` and lists with a DID still read the shards' layers.
- One damaged page drops all of the index. The followers' ranking is 40 to 60 minutes old at full size. Late in a load the model reads up to 884 blocks.
- Counts stall for 0.3 to 0.5 s at times. No reader deletes a replaced file any more, which was one suspect. The other is the scenario's own dropping of the page cache.
- A page of likers allocates 400 KB. Lists are not batched in large clusters.
- `serve/deep` bounds the page cache by dropping it, and not by a cgroup. The store's share of open files has not run above a limit of 20,000.

## Interfaces

- In a node's first 3 s of answers, each reads a row of every shard (`holdsUnheard`), which adds about 0.5 ms. Keeping the result would weaken a mark.
- One connection's history had lost a third against 587801a (`feed.md`). It is still about a tenth slower.
- Against 587801a the export, the history on eight connections, Jetstream's replay and `getRepo` are each a tenth to a quarter slower. Not traced.

## Current Parquet (`export-follow.md`)

- DuckDB has not read it from a bucket, since it refuses an unsigned `httpfs`. The view rests on how DuckDB 1.5 plans.
- The full size is only modelled, and a query there holds up to 13 GB of deletes. It has not run at 15,000 commits/s.

## The real network (`slow-hosts.md`, `room-to-grow.md`)

- `internal/hosts` is in three parts, but grew from 11,400 lines to 12,000. Leasing hosts to nodes apart from shards would delete the deputies.
- `small/real-network` repeats 5.9% of one host's work, so it is not in `twins_test.go`. The early retries in `actor/retry.go` are the suspect (`real-network.md`).
- A host that states no limit, and allows 30 requests in a fixed minute, refused 101 of the first 173.
- `real-network/kills` ran once: exact, at 1.74 times the floor against a guessed limit of 1.6.
- K106's checksum costs about 190 ns a record, and each pack is now read back too.
- `@atproto/tap` is recognized by its handshake, so that floats do not end it. Take that out once it parses them.
- Nothing lists the repos that have refused records. The new protocol cases did not run in a mixed cluster.

## Tests

`TestBackupsAndExportsInSeaweedFS` now waits for the schedule's first confirmed list before it erases. That its one failure had this cause is an inference.
On two cores `internal/virtual` passed in 632 s, over `go test`'s limit, so there it now plays a quarter of each table (271 s). `internal/engine` took 528 s there, which is close too.
`interop/answers` has a fixed seed, but its faults come on the real clock.

`TestAFlippedByteIsNeverServedByOneOfThree` now lets a member of version 7 rejoin empty after a flipped table; a second reader added the old demand back for version 6.
The export's test of an erasure now waits for the feed, as a real erasure does. A second reader calls that slightly looser.

No test holds the manual's limits of words, or has a link's spare capacity found. `finds/growth-manual.md` says which cures only imitated their trigger.

Nobody but the author has read the changes to `TestAnEntryWhoseBodiesNeverCameIsReplaced` and to the reconnecting of `upgrades`' old cursors. The cold start's changes had a reader, and no tester.

These have no successor:

- `TestAnOverloadedNodeServesItsLogWhileQueriesWait`, and `TestUnhiddenBacklogChild`'s check of the pacer's share.
- Since no cluster runs below version 6: a labeler's second reading after the raise to 6, a recovery with tracks from before it, a loss accepted before it, a restore's list as format 2 noted it, and the raise to 6 of several nodes.

These outside cases are outdated, and have successors: `listed-2`, `K115`, `sinks-7`, `quorum-10`, `quorum-12`, `record-4`. `backup-4` cannot set its scene. Nor can `listed-8`, until its list of suffixes in `listed/leads_test.go` has `.packs`; it then passes.

The race detector can crash when two threads run one bubble's timers. It did in `TestFaultsWhileResizing`, which now gets one thread there. Other tests in virtual time still have several.

On crowded cores the feed gives up after `deafAfter` of real time. Three readers in `upgrades` still do not connect again: Tap's in `consumersGoOn`, `backlog` and `keeper.readUntil`.

## From the last round, still open

- **Shards or nodes wait:** K119, K134. **Damage:** K126, K127. **Late:** K118, K132, K133, K136, K140, K150 to K157. **Untraced:** K144 to K149, K196, seed 4419169.
- A lifted takedown lingers for five minutes after a restore. One moved and deleted account fails apps' reads for minutes after a recovery.
- By reading: a flood of `/restartz` counts against everybody's sockets, and crowds with the password can starve the sinks.
- Not run since 886c3343: the group `slow`.
