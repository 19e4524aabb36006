# Open leads

`finds/` has the reports of independent, model-run tests, and their scripts. `bugs/` has what is fixed. "xf" marks a bug with an expected-failure test.

## Open, worst first

- **Lost or wrong:** mends-4 (xf: a recovery loses tracks from before the raise, which writes no rows for them). mends-5 (xf: K168's fix makes some released apps count wrongly). K106's wrong record (xf). K104, K114, K178, K179, K182 (all xf, no fix built). Tap's repeat after its hub moves (xf). K175 and K211 (xf, no new attempt). mends-6, 7 and 8. K107 with neither backup nor log entry. K105 on a volume's snapshot. K103 while the key is unknown. t-clients-1 if a backup runs during the wait. ledger-1 for an idle account.
- **Unmarked answers:** a node that has had no answer about first listings gives no mark. After `unerase`, labels are served before the pass over `queryLabels`. A recovery's date is the planner's own clock, and the wait for labels rests on it.
- **Lag:** **K118 still fails** (xf: late timers and round trips move all leads to one node). overload-3 was changed, but must be rerun on eight cores, since the old build passes scaled down. K140 reproduces. K144 to K149 are untraced. The group `heavy`, the drill and `zones.toml` have not run at full load.
- **Stops:** K120 (xf; going on loses writes in the model), K121, K122, K119 with a machine that is off, K126 on a lone node, K127, K128, K133, ops-6, and 8 s after losing the only node with an app's new version.
- **Hosts:** K132, K151, K153, K156 (all xf). K150 and K154 in part, K152, K155, K157, L13.
- **Buckets:** a base is checked every 20 hours. A salvage's damaged manifest keeps all older parts. The requests are not read against each store's documents.
- **Not examined:** K111, K134, K136, K142, K161, K162, K164, K165, K169, K183, K188 to K192, K195, K196, K210.

## Testers' leads

- One recorded run stalled until `trust-disk` (K122), and its checker's later flags were not traced. Jumping clocks misorder search. A dropped relay's takedowns linger. `drain` hangs on a broken link.
- Some announced deletions stay unpurged for minutes, mostly after a restart. Jetstream sends the deletes that a hidden, unloaded account commits.
- The checked upgrade had three lags of 11 to 16 s, on shared cores.

## Fixed, but not yet tried by a new tester

Everything after c94cad89: mixed restores, the filling of salvages, the check of a base, lists and their age, the backlinks' version at the raise, Tap's repeats, snapshots of volumes, crowds of readers, the scrub of app rows, handles, ranks of clients, and mends-1 to 3. Also ClickHouse's changes, Tap's resumed ids, deputies, wrong clocks and the pages.

Several of these tests were never seen failing without their fix: those of mends-1 to 3, t-clients-1, K154, ledger-6, app rows and `pace`, two in `jetstream`, five of recovery, and seven of voters.

## Changed tests

[The second reading](finds/second-reading.md) found ten weaker. The labels' test and `linkCut` are mended. `TestAPurgedPersonIsNeitherServedNorKept` should search for all but the sealed keys before its jump of eight days. `TestZoneSeeds` wipes one of five copies again, but needs the zone back and `trust-disk`, which the last release did not.

## Tests that have failed by chance

- `replica.TestANodeCanBeAddedWhileMostDisksAreFull`: "more disks than needed spent their reserve", in about 6 of 9,600 runs. Untraced.
- `upgrades.TestAnErasureWaitsForTheBacklogsOfFormat1`: once, waiting for the wipe. The real disk was nearly full then, which would explain it. About 60 later runs passed.

## Not yet run

1,000 fresh seeds. Any whole group of cases on the newest code: on 111da61e, `orders`, `buckets` and `answers` passed, as did 50 runs of `fuzz`. In `sync` and `reports`, K06 and K29 fail as before, and backup-3 failed in its set-up. A checked upgrade on the newest code (`ops/checker/run.sh`; it passed on 111da61e). The cost of any fix but the bucket's. The sink on a long-term release of ClickHouse.

## By reading

- `layout.Present`, `Recovered.Accepted`, the call `restore.presents` and some optional fields of backups are used before the raise.
- `Shard.VersionIn` does not know the state row's `Hosted` and `TakenDownAt`.
- The pass over `queryLabels` begins again when its follower moves. feeds-9 is not fixed.
- A flood of `/restartz` counts against everybody's sockets.
- `TestRequestsOfAFrozenNodeAreNotRefused` only calls its mock. Some tests take bytes from `crypto/rand`. `ExpectFailure` has no time limit.
