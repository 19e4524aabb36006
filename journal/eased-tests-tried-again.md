# The eased tests, tried again

[An earlier reading](loosened-tests.md) listed tests that had been eased (K188 to K192, K195, K196 and K210). A reader who wrote none of them tried to put each back.

| Entry | What was done | Still open |
|---|---|---|
| K188, purges are hardly timed | `TestADeletedAccountIsHiddenAndPurgedInTime` demands hiding in 5 s, and a purge in 20 s at a busy directory. A quiet one, or a move just before, gets five minutes more. It has gaps and restarts. The audit fails a purge that takes over ten minutes. | The reference network's tests and the tombstone's 70 minutes are unchanged. No drill has run with the audit's new rule. |
| K189, the drill's unpurged account | The drill waited 120 s, and [a later one](earlier-figures.md#the-audit) purged that account after 306 s. The new test's deletion in a gap, at a quiet directory, takes 302 s. So it was the intended wait. | |
| K190, bounds on requests | Reading backwards has its 550 requests again at an unlimited directory. Only the foretold time had failed there, as four blocks are read at once. `small/hosts` made no needless lookup in one run. | Its 500 stay, since lookups that were queued before a load may end after it; any other fails the run. The fifty addresses, the six lookups without a log and the 200 at a silent directory were read, and follow from what the mirror cannot know. |
| K191, damage | In eight runs, 14 of 21 flips let the node start: all in the layers and pages, and none in the largest table. | **Not put back.** The old four of seven would fail on that table, which has the shards' small rows. |
| K192, the audit | It times purges. | **The rest was not tried.** |
| K195, two seeds that end `deleted` | In the 2,000 seeds, at 1664de40 and today, every account that ends `deleted` is deleted. `TestAnyHistoryIsSafeAndConverges` now demands that. Six that were never loaded end with another status than their host's, and nothing of them is served. | The fuzz failure, the two timeouts and the repair left no input, and were not tried. |
| K196, `crowd`, `chaos` and the soak | `crowd` at a tenth of its load, on three shared cores, had loaded one repo of 600 when it was stopped after 80 s. The cause was not traced. | **All three need a run on idle cores.** |
| K210, the cases | Copies of K12 and of K13's counts that await `deleted` pass, the latter once its directory is busy. In backup-7, with a backup of this program, both nodes stop with the scope's own error. The quiet directory is in K188's test. | The cases themselves are outside the project, and unchanged. |

## Tests that had never been seen to fail

Each fix was taken out by hand at eca5c439, and its test run.

| Fix | Without it |
|---|---|
| mends-1, 2 and 3, K154, ledger-6, the scrub of app rows, `pace`, and the two in `jetstream/crowd_test.go` | The test fails. Those of K154, ledger-6, `pace` and the shared reading test a part alone, so they would not see its caller go. |
| Recovery: the last state, the fill, the first listing, the plain route and K131 | Each fails. |
| Voters: the three in `pairs_plan_test.go`, the drain, the partition, the pledge and the move | Each fails. The partition's needs the removal's vote for a newcomer put back. It passes if only `outliveRemoved` loses its `reachesMembership`. |
| t-clients-1 | **It passed,** and [that hid a bug](bugs/erased-account-stays-in-format-1-backlogs.md). It also gave the erasure only one turn, which its grace took. It now gives two, and without the fix its check of the wait no longer passes. |
