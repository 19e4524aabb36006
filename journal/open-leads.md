# Open leads

`finds/growth-*.md` has the reports of independent, model-run tests of this round's work. `bugs/` has each fix, attempt or argument. [Known issues](../docs/known-issues.md) names the open bugs' tests.

## Worse than 886c3343

| What | State |
|---|---|
| A flood of searches delayed commits by 3.2 s, where 886c3343 had 0.07 | One full run. Three cures followed (a bound on unfinished requests, scans that yield, fewer turns on crowded cores), with small runs only. Run `serve.toml` again. |
| A load runs at 0.46 to 0.80 of the rate in `serve/deep`, and at 0.75 in `burst/wide` | Untraced. Suspects: the index's writes, the scheduler's turns at the disk, and merges that go through the memtable (`ingestedBytes = 0` in `layers/mergeoutput.go` undoes that). |
| Once settled, a node keeps 1.5 to 1.7 times the bytes, by the model | The limit is 1.4. The shards' layers still keep every index row. |
| A live commit costs about a tenth more CPU | The price of the shorter beat (`a-shorter-beat.md`) |

## Wrong answers that are left

Each has a real attempt in `bugs/`.

| What | State |
|---|---|
| lists-1 | Only in a mirror that 886c3343 raised and that never had a list: its data has no trace of its age. The guard is also off while an 886c3343 node runs. |
| K104 for consumers other than Tap | The refusal was built and taken out, since it strands the consumers of every released backup. |
| K106 for stale rows | Checking the root at each read costs 8 to 10,000 times the read. |
| K114, once the return's entry has left the log | No exact evidence is left. |
| K178 for Jetstream's second protocol, in half of the losses after the first | A stored count of losses would fix it. |
| `TestLinkSeeds/23` once folded sound commits into a snapshot | It has not failed since two such causes were fixed, so that it had one of them is a guess. |

The fixes of wrong answers were meant to remove more lines than they add. They **add about 350**, before the last testers' fixes (`lines-of-the-fixes.md`). More must come from one log of orders and one path of recovery.

The older outside groups ran again, mostly on 78e7d597 (`finds/growth-older-cases.md`). `history-2` and K168 have no verdict.

## Voters (`sealed-starts.md`)

- **A wipe that overlaps another machine's reboot waits for `trust-disk`, even with all nodes up.** A rule that went on was built and reverted: with one old disk it lost confirmed writes, and told nobody. The disks are the same in both stories, so only evidence from outside them can help.
- The last 17 recorded runs used that reverted rule. The first twenty were on starved cores, and left that pair out.
- On three nodes, a node that ends before it has noticed another's loss waits about half the time. Otherwise one machine that is put back with its memory would lose a write.
- `stop-pair` failed once and `stop-restart-term` once, on crowded cores. Neither is traced.
- Seven overloaded runs sent 16 or 17 requests in a window that allowed 15. Delays on the way are a guess.
- The recorder is still a patch (`finds/growth-record.patch`), and its exemption for a hidden host is too wide. `stories.py` and `-plant` have not run.

## Lag and load (`scheduler.md`, `live-pool.md`, `overload-scenario.md`)

- `burst/wide` has a p99 of 0.11 to 0.17 s, against 886c3343's 0.56 to 0.68. While a node is killed it is 0.23 to 0.37 s, which is not half. The log's sync and the feed set the tail (`a-shorter-beat.md`). The pool's yielding changed after these runs.
- **`overload.toml` failed** in its one full run, before the scheduler: the worst 5 s had 0.28 to 0.41 of the best rate, with no verdict, election or replay to blame. The pool then had one worker on two cores.
- The drill's three timelines and the group `heavy` have not run at full size. Small rehearsals of `gray` and `procedures` had 5 to 12 s of lag on full cores, and `exclusions export` took over 2 s.
- `first-load/millions` has not run to its end. Its first 170 s had a p99 of 0.05 s, but 886c3343's 10 s were not reproduced. A consumer's node spends about 3 cores there on seeks in the change logs.
- The disk now sets the p99: 0.08 to 0.10 s while it keeps up, and 0.2 to 0.3 s at its limit. Writing loaded bytes once is the next lever.
- The floors add up to 2.7 cores on any node of four or fewer. An overloaded node of one core was found unfit during a backup, and leads then stayed at 55, 8 and 4.
- `unhide` costs needless fetches, and held the oldest event for 12 s. `TestUnhiddenBacklogSeeds` fails on seeds 4 to 6; `finds/unhide.patch` mends 4 and 6.
- A move of a lead still breaks off its downloads. The planner's last two fixes have run only in its model.
- `shard.Leader` has 147 methods: lookups, listings, settings, orders and bulk changes have not moved. `query/turns.go`, `server/turns.go` and the feed keep turns of their own.
- Not measured with the scheduler: a rebuild under load, the huge repo's 69 s, `identities.toml`. Not tried: crowds of readers, the floors of repairs and merges, a mixed cluster.

## The index and reads (`node-index.md`, `reads-at-depth.md`, `reads-outside-the-store.md`)

- Words have no posting lists. The design that places counters by their key is not built.
- No old machinery is deleted: the totals' cache stays, and spare merges run at a quarter of their rate. Rankings, `Get`, `Lookup` and lists with a DID still read the shards' layers. Merges over 256 MB still ingest.
- The scrub does not read the index. One damaged page drops all of it. Placement leaves it out of a shard's size, and no alert says that it has stopped growing.
- Counts stall for 0.3 to 0.5 s at times, perhaps while runs merge. Under 2,500 cold counts a second, the model merges the whole index 2.3 times a day.
- `getRecord`'s p99 was 23 ms, against 20. A page of likers allocates 400 KB. Lists are not batched in large clusters.
- `serve/deep` bounds the page cache by dropping it, and not by a cgroup. The store's share of open files has not run above a limit of 20,000.

## Current Parquet (`export-follow.md`)

- DuckDB has not read it from a bucket, since it refuses an unsigned `httpfs`. The view rests on how DuckDB 1.5 plans.
- The full size is only modelled, and a query there holds up to 13 GB of deletes. It has not run at 15,000 commits/s.
- A result with no rows cannot carry the mark `partial`, and the view does not say how old it is.

## The real network (`slow-hosts.md`, `room-to-grow.md`)

- `internal/hosts` is in three parts, but grew from 11,400 lines to 12,000. Leasing hosts to nodes apart from shards would delete the deputies.
- `small/real-network` repeats 5.9% of one host's work, so it is not in `twins_test.go`. The early retries in `actor/retry.go` are the suspect (`real-network.md`).
- `real-network/kills` ran once: exact, at 1.74 times the floor against a guessed limit of 1.6.
- K106's checksum costs about 190 ns a record, and each pack is now read back too.
- `@atproto/tap` is recognized by its handshake, so that floats do not end it. Take that out once it parses them.
- Nothing lists the repos that have refused records. The new protocol cases did not run in a mixed cluster.
- Under faults every few seconds Tap's holds add up, and one delete waited 155 s. A second saved position would end that.

## Tests

Nobody but the author has read these changes: the move of `cluster`'s tests to virtual time, `cases/disk_back.py`, the tests that replaced `pace`'s, and the judge's longer excuse for renumbered repeats (100 s, from 40).

These have no successor:

- `TestAnOverloadedNodeServesItsLogWhileQueriesWait`, and `TestUnhiddenBacklogChild`'s check of the pacer's share.
- Since no cluster runs below version 6: a labeler's second reading after the raise to 6, a recovery with tracks from before it, a loss accepted before it, a restore's list as format 2 noted it, and the raise to 6 of several nodes.

These outside cases are outdated, and have successors: `listed-2`, `K115`, `sinks-7`, `quorum-10`, `quorum-12`, `record-4`. `backup-4` cannot set its scene.

On crowded cores, two of `upgrades`' tests of old cursors each failed once with no shard answering. By reading, the feed gives up after `deafAfter` of real time, and they do not connect again.

## From the last round, still open

- **Shards or nodes wait:** K119, K134. **Damage:** K126, K127. **Late:** K118, K132, K133, K136, K140, K150 to K157. **Untraced:** K144 to K149, K196, seed 4419169.
- A lifted takedown lingers for five minutes after a restore. One moved and deleted account fails apps' reads for minutes after a recovery.
- By reading: a flood of `/restartz` counts against everybody's sockets, and crowds with the password can starve the sinks.
- Not run since 886c3343: a record at full load, `go test` on two cores, and the group `slow`.
