# Flaky tests: six were bugs in the product

CI runs once, and one test failed there that had never failed on a desk. So every package's test binary (plain,
`-race -short`, and the interop tag) was run in a loop at GOMAXPROCS 2 to 32, on 2 and on 8 cores of a shared machine
whose load went from 30 to 290. Of some 2,970 runs, 36 failed.
Ten of those were one broken commit.

Reading the tests for sleeps and exact counts found one real hazard, the ports. Volume found the rest.

## Bugs in the product

| Symptom | Cause | How often |
|---|---|---|
| One export too many after a restart | Expired cursors were counted across shards: see [stream loss](stream-loss.md). | 3 in 100 |
| `smoke`: a snapshot folds commits that came intact | A consumer added during a first load makes its publishing fail and start again. The failure restored the repo's state, but not the flag that keeps its commits during a fetch. | 6 of 44 starved three-second runs; 0 of 65 after |
| A sweep misses accounts | A host may take a dead cursor for the start. The listing then met a cursor that it had seen, and took that for the end. | 2 in 844; 0 in 4,627 after |
| `small/chaos`, `small/stampede`: requests refused | A window's first request was assumed to arrive within 30 ms: see [host budgets](host-budgets.md). Not wholly cured; see below. | Often, above a load of 120 |
| A restarted node is never ready without a controller | Readiness waited for a membership replica that only a controller could send. | Most runs |
| `SnapshotKeepsItsLog` counted two snapshots | The log was unpinned 100 ticks after a snapshot's last byte, whether or not the receiver had gone on from it. | Once |

The second looked like a lost frame, and reading the stream's code led nowhere. A
three-second scenario that logged each verdict showed at once that the commit had arrived and been ignored.

The last never came back, in some 450 starved runs, so its cause is inferred. Holding the receiver's group after the last byte gave the same
failure in 6 runs of 6 at 130 ticks, and in none of 6 at 60. At full size that is 10 s for a flush and for reading a log of over 16 GB.
The pin now lasts while the receiver is live and behind, for ten minutes at most, and the test holds the group in that way.

## Bugs in the tests

| Symptom | Cause | Now |
|---|---|---|
| A planned fault "never fired" | An early fault, or one at the directory, ran out before a slow node met it. | Its time counts from when it first fires. |
| A new account came as a snapshot, in `RefnetEveryAction` | The reference PDS lists an account before it streams it, and the mirror rightly fetches it. | The test proves the account's commits itself. |
| `smoke` waited ten minutes for a backfill that a consumer held up | The checker ignored a failed ack, and after one write timeout a WebSocket refuses every write. This is inferred: it happened once, and all changes had been read. | It reconnects. |
| A data race in `permit` | The test read a counter without its lock. | It takes the lock. |
| None seen | Free ports were probed and bound later, so two tests could get the same. | A test holds the UDP port of the same number as a lock. |
| None: the tests were skipped | With `-trimpath` they could not find `../shared`. | They climb from the working directory. |

For the new account we first blamed the two seconds that the mirror waits for a first commit, and paused the mirror
while the account was made. The test then failed on idle cores. Logging who asked for the fetch took two minutes, and
should have come first.

## Starvation

Raft takes a node for dead after a short silence, so tests that starve each other spend their time on elections. The engine's
tests under the race detector on two cores took 172 s of CPU four at a time, and 345 s sixteen at a time, when single
tests ran for 218 s. Tests with clusters now run two to a core, and at most sixteen (the engine) or eight (the cluster) at once, CI runs at most four packages at
once, and the scenarios get eight cores each, but run at least two at a time. On the same loaded cores, 23 runs of the scenarios two at a time all passed,
and 8 of 28 runs of all seven at once failed. The first group also had GOMAXPROCS 2, so that is not a clean comparison.

These still fail with about ten runnable threads to a core, and no limit was raised for them:

- The cluster's tests under the race detector give up after their minute.
- A simulated host that stalls for seconds can refuse requests. A permit that is unreported after three seconds is
  charged to the window in which it was granted, and its request may arrive in the next. That explains only some of the cases, and has [since been fixed](host-budgets.md#a-host-that-stalls).
- `relay-expire` does not fire if no frame was delivered in the second before it.

## Twenty minutes on two cores

Seconds from empty caches, on two cores of their own while the rest of the machine was busy.

| | Linter's build | Lint and vet | Tests | Race | Interop | All |
|---|---|---|---|---|---|---|
| Before | not timed | 158, no vet | 223 | 438 | 431 | 1,252 |
| After, with more tests | 80 | 150 | 309, with the race build | 195 | 267 | 1,002 |

Debian's packages were installed already. The race build now compiles at the lowest priority beside the plain tests, which
mostly wait. The interop step runs only the tagged tests, two at a time, and builds SQLite without optimisation.
Leaving out DWARF and raising the compiler's GOGC saved less than two identical builds differed by, so neither was kept.

## A second pass, after erasure, backups of changes and the shard's split

The whole suite was run again, package by package, on five busy cores.

| Symptom | Cause | Now |
|---|---|---|
| The Raft log's model test: "group 3 lacks entries 22 to 23" | **The product.** A trim copies a stalled group's entries forward. A crash left only the first copy, and a later trim deleted its original. Replay then met an entry from before all that it had, took it for a new leader's, and dropped those after it. | A start finishes such a move. It shows as entries whose places on disk are out of order. |
| A host's finish time was a quarter or a half too short | **The product**, and the test. The count of a host's repos reached its budget once a tick, so the time could be for part of a finished listing. The test also did not wait for the listing's end. | The report takes the listing as it stands. |
| The root package hung under the race detector | Pebble's `MemFS.CrashClone` deadlocks with `Link`, which every ingest calls. `Lock` and `ReuseForWrite` can do it too. | Tests that copy a running node's disk use `memdisk`, whose test hangs for each of the three without it. |
| `backup --base` accepted a damaged base, or named other damage | The test flipped the file's middle byte, which was sometimes a frame's length or a part that the command [does not read](../docs/internals/backups.md#backups-of-changes). | It flips a byte of a row that is always read. |
| A long log "gave a stale entry" | The test lost its cursor, and the new split fell among operations that it had not seen. Those come with the first block that is read backwards, one page after the check. It was seen again in 1 of 60 seeds. | Only such entries are excused, until the reading has passed them. Empty pages are now checked too. |
| None seen | `closeSettled` trusted that a shard without its app writes nothing, but an empty one does. | It compares each log's end with what was applied. |

We knew of the deadlock with `Lock`, and had gone round that one call. Reading every use of the lock took a minute, and found the one that was hanging.
For the Raft log we first meant to mend the replay, by keeping the later entries aside. But it cannot tell a copy from a new leader's entry once the original is gone,
and a segment's summary leaves out the states that would settle it.

`TestLargeChangeIsAtomic` once ran out of its two minutes under the race detector, with ten tests on five shared cores. No limit was raised.
In that build Pebble takes a stack trace for each table that it opens, and a purge opens the app's rows for each key that the app reads.
Alone, the purge of 30,000 records took 8 s in one run and 60 s in another, half of whose CPU time was those traces. We first blamed the shard's split, but the program from before it took
12 and 17 s, and reads in the same way. We infer that a run is slow when a flush has come before its purge. Keeping the rows open would halve the cost at best,
and would hold memtables while a change is paused, so it was left. The same traces make `TestAClientsBudgetHoldsForShardsOnOtherNodes` the slowest test of that build.

`TestPagesAreBoundedAmongZerosAndHiddenEntries` failed in 2 of 9 runs: it expected two pages of counters, and got one when a merge had already dropped the zeros.
The bound on zeros is now tested in `query`, on a store that nothing merges.

Those traces also explain why the engine's tests under the race detector used under two cores of five: the runtime prints a trace under one lock for the whole process.
With sixteen tests at once, `TestAnActiveOnlyAppLosesHiddenAccountsAndGetsThemBack` did not see a withdrawal of 3,000 records end in two minutes, which we put down to that lock.
CI now gives each of the engine's tests its own process in that step.

## A second reading of three changes to tests

By someone who wrote none of them.

| Change | Verdict |
|---|---|
| 3eb51dc, the scene of `TestANodeThatWasDeadIsReadyOnlyWhenItsVotesAreBack` | As strict as before. The assertion is the same. The new way out of the wait is reached only where the old wait would never have ended, and such a run proves nothing. Three bugs were planted: a leftover dropped early, votes not checked, and no distrust after a lapse. Each failed 3 runs of 3. The real code passed 40 of 40 beside drills that kept the 8 cores busy, although `DeadAfter` is 1 s. |
| dd3c6bf | It only adds tests. |
| 1894527 | It adds tests, and one argument to two calls in `TestADrainedNodeDoesNotGiveUpItsDisk`. Its assertions are the same. It passed 40 of 40. |

`TestDamageThatASnapshotMeetsIsHealed` passed without its fix, for two reasons. A lone node heals by the data store's own report. A node with a peer heals too, after 30 s,
when it gives up on cutting the damage out. The test now has that second scene, and forbids the giving up. Without the fix it failed 3 runs of 3.

## Two races in tests' own arithmetic and scenes

`TestWaitingConnectionsKeepWithinTheBudget/idle` failed in 7 runs of 600, each time with 64 connections left and exactly the budget held. The test allowed 63, as if an answered
connection still held its head. It now allows those 64, and the bound on the bytes is the same. It then passed 600 of 600.

`TestABackupThatFailsMidwaySaysWhy` failed under load when the node's first scrub was still due, and marked the repo before the backup met it. With a pause of 3 s it failed 3 of 3.
The scene now waits for that scrub before the flip, and passed 12 of 12 with the pause.

## A founder that had yet to hear the others

`replica.TestAnOldDiskOutranksItsLaterRuns` once found no leader under the race detector. It killed one of three founders as soon as that one showed a write. The third had not heard it yet, and so
rightly waited for it, by the [rule for old disks](old-disks.md). About five other tests remove a node as early. The harness's `found` now returns only when no founder is still hearing.

## A flipped block that belonged to two shards

`TestASalvageOutlastsDamageOutsideRecords/states` flips the block with the first shard's last states, and expected just that shard to lose its change log. Under the race detector the block
ran on into the second shard's acks in 5 runs of 22, and the salvage rightly gave up both logs. Without the detector it never did in 43 runs, so repeating the plain test showed nothing.
The test now asks the table whether those acks can still be read, and demands exactly one lost log if so, and exactly two if not.

The case `header` of that test failed in about one run of 40. We first suspected the layout again. But a log's last entry could be left unapplied at the stop, and was applied after the restart's election.
That put a sound header over the one that the test then flipped. The scene now waits until every log is applied, and only then compacts and flips.

## A front page with no posts

`TestPage` once waited in vain for a liked post, and passed with the same seed. Asked directly, Larkfeed's list of top posts was empty for 3 seeds of 14.
Since the simulator's likes took their real shape, most name posts that its small network lacks, and Larkfeed tried only the 50 leaders. A mirror of chosen repos would show the same.
It now tries 1,000. The test is unchanged, and passed 24 runs of 24.

## A search that took 15 s

Under the race detector, a search in the tests of old formats sometimes met its deadline. We suspected a hang in the new read path, and 32 runs of that test alone showed nothing.
Alone was the mistake. With the whole package, every read was slow, and the profile had a quarter of all CPU in `debug.Stack`: in a race build Pebble notes who opened each table, and the runtime formats stacks under one lock.
So the tests of one process starve each other, however many cores there are. `engine` had met this, and got a process for each test, which mended one package.

The race stages now build against a copy of Pebble that leaves the note empty. Its other checks stay on, and a leaked iterator still fails `Close`.
On five busy cores the package went from 133 s and four failed tests to 60 s and none (one run each).

## A cursor with no place in one shard

`TestARestoreStopsEveryConsumerUntilItSaysHowToGoOn` took a consumer's first cursor, made a backup, and expected the cursor to go on after the restore. Once it was refused.
A feed begins after half a second even if a shard has not opened yet. Such a cursor stands for that shard's last ack, which a restore cannot vouch for, so the refusal was right.
With one shard delayed by 2 s, three runs of four failed in the same way. The test now reads until `caught_up`, and passes with the delay.

## Deletions that came late

`TestAPassFitsItsStepsToTheDisk` failed twice on busy cores with `ErrNoRoom`, and in none of 280 other runs. Its disk is in memory, so the real one's space was no cause.
Stalling one in twelve deletions for 0.4 s of real time made 4 runs fail. Stalls of 50 ms, and stalls only where files are created or in the eraser, made none fail.

Pebble deletes files in a goroutine of its own, and begins the next rewrite of a blob file at once. Five rewrites ahead of their deletions used up the room, the last gave up, and rewrites then
rested for a minute. So the next step met garbage that is usually gone. A node just makes that step again, but the test demands that none fails, and still does.
The test's disk now sleeps for a microsecond of virtual time before a rewrite's file is created, which ends only when the deletions are done.

## A create after its delete, with three Tap clients

`TestTapClientsOnThreeNodesShareOneQueue` ended with one record too many in 1 run of 43 on starved cores. We guessed a slow client, but stalling the clients showed nothing in four runs.
A trace had the cause. A node was paused for just under its lease of 3 s, with a batch in hand. The queue moved meanwhile, and the new one knows nothing of the old one's leases. It sent a create and then the delete
to the other clients, and the paused node woke and wrote its copy of the create.

A new queue could wait out the leases, but that adds 3 s to each failover and does nothing about events in a socket. The manual already tells an app with several clients to compare `rev`, as Tap's users must.
The test's app did not. It now drops a repeat only if another process has handled a newer event for that record. A first delivery out of order, or one client's own disorder, still fails.

## A lone voter that was quick to lead again

`TestALearnerWithEntriesThatNoVoterWroteStopsNobody` failed its set-up in 32 of 240 runs on starved cores. We blamed its sleep, but the test is in virtual time, and a wait in its place changed nothing.
It restarted the only voter, and then demanded that its log end before the learner's. That voter elects itself at once, and its new term's first entry comes after everything.
The test now demands that the voter lacks the learner's last entry, and passed 240 of 240.

## A model that demanded a needless refusal

`TestAfterRestoresAConsumerEndsExactOrIsRefused` failed at seed 892488750487, every time. A consumer still had its cursor from before one restore when a second came, from a backup of the restored mirror.
That backup named all eleven accounts that the cursor could know, and a twelfth. The log let it go on with replacements, which is right. The test's model dated from before timelines, and wanted the two sets to be equal.
It now demands that such a cursor goes on if the log has been through its timeline, and is refused if not. A cursor that may know an account which the backup lacks must still be refused. The seed is a test of its own.

Four of 3,200 further seeds then failed in the same line. In each, a read had handed the consumer its old cursor back, and the model had credited that cursor with accounts met since. We first blamed the reconnection alone, which mended none.
The model now also checks directly that a consumer which goes on holds no account that the backup lacks. About 3,500 new seeds passed.

## A shrunken cluster's restart

`TestOnlyACopyOfAShrunkenClusterWaitsForRemovedAddresses` failed once on a full machine. Its node first named the removed one in `--join` at the restart, so it had made no pledge, and rightly waited.
By reading, it passed only while the removed node had yet to stop, and answered. The test now names both from the start, stops the removed one, and awaits the pledge. Its assertions are the same.

## A listing past a damaged repo

`TestAListingGoesPastADamagedRepoAndSaysSo` failed on a fast machine, and passed on a full one. It restarted its node before the host's first listing was saved, with that host down for good.
Such a host now marks answers `unloaded`, and rightly so. The test awaits the saved listing, and its assertions are the same.

## The race detector crashed

`internal/labels` ended once with SIGSEGV inside the race detector, while a synctest bubble ran an `AfterFunc`. By reading Go's runtime, a bubble's timers share one race context, and a timer that is due when it is set runs on its caller's thread. So two threads can use that context at once.
Those tests now run under the detector as `virtual`'s do: a process each, with one thread. It took 69 s. The other packages with bubbles could still meet this, and none has.

## Eighteen nodes in one process

Under the race detector on crowded cores, `TestAMemberHealsWhicheverFileIsDamaged` and `TestAFlippedByteIsNeverServedByOneOfThree` each failed two runs of two, or were still running after six minutes.
Their cases ran at once, with three nodes each. In the run that we read, the first test's clusters lost their leaders before any damage was done. Each run took 175 to 291 s of CPU.
With `-short` the cases now run in turn, as the salvage's do. On the same cores each test then passed in 110 s, with 76 and 82 s of CPU (one run each). `TestPurgedPacksLeaveAQuietClustersFiles` was the next heaviest, and does the same.

`TestAWipeThatDamageStopsSaysSo` took a minute in 5 runs of 150, and else a few seconds. By reading, that is `stuckAfter`, when a compaction of Pebble's own meets the damage first.

## A flipped byte that nothing named

`TestAFlippedByteIsNeverServedByOneOfThree/.packs` once waited in vain for a rebuild, with every read right and every root sound. It flipped the middle byte of the largest file of packs.
On starved cores, 9 of 96 joined nodes had garbage in the file with the most live packs, and in one the middle byte was garbage. In another 60 runs, with more room, none had.
The files were exactly two or four times their live size, so we guess that a shard was copied more than once. That is not traced.
The tests now count only the bytes that rows name, and flip one of those. Their assertions are the same, and all those runs passed.

## Three faults of set-up

- `TestDeadHostsAreOnlyTimers` counted the idle goroutines before its rig had started its own, and so found one too many later. My first guess was that `runtime.NumGoroutine` counts one that has just ended; an exact count failed too.
- `TestATableIsCompactedOnceNothingNeedsItsDamagedBlock` looked for one stretch of each pack in a compressed table, and once found none to damage. It now tries every stretch.
- `TestConsumerTakesEachChangeOnceAcrossNodes` made four connections for three, in twice its usual time. By reading, its dead node was a closed server whose port the next server got. It now uses port 1.
