# Open leads

`finds/` has the reports of independent, model-run tests, and their scripts. `bugs/` has what is fixed. Most open bugs have no expected-failure test.

## Open, worst first

- **Recovery:** fixes-3 (a restore that mixes a salvage and a backup still has restore-7, 8 and 19). restore-13 remains if any repo has changed since the backup. K107 and K119 are fixed in part. K131 is not reproduced. No test lists what a node remembers of a shard.
- **Orders:** two expected failures in `engine/lists_test.go`. A recovery with neither bucket nor list loses later tracks, and does not say so. The random stories change neither collections nor scope. `restore --check` reads the lists, with no test. fixes-7 is kept on purpose.
- **Relays:** K168, streams-5, t-record-3 and 5, core-2, 5 and 6, K143, K150 to K158, K172, K173, K175, and the wait before a `did:web` is purged. The random test with and without a bad source is not written.
- **Connectors:** outside-6 (tell only if the event's handle equals the held one), t-clients-1 to 3, t-record-9, core-3, K102 to K105, K114, K178, K179, K182, K183. ClickHouse's statements are not checked against its long-term releases, and a forgotten account's record keys stay there. The fuzz runs are not done.
- **Answers:** K106, K113, K117. A restore forgets an accepted loss. A salvage does not ask whether a shard is whole. `unloaded` ignores unfinished listings. Reads outside a JSON route get no mark. **A mirror of chosen accounts says after a recovery that its hosts "could not be listed", and now fails reads and backups until `--accept-partial`.** `TestLatestOrderChild` gives that order.
- **Stops and lag:** K120 and K121 (going on lets one old disk lose a write), K118 (changed, its case not rerun), K160's variant for snapshots of volumes, overload-1 to 3, K126 to K128, K133, K135, K138 to K141, K144 to K149, K187, K194.
- **Buckets:** K109, ops-4. The tests' store does not yet lose replies or land writes late at random. Two salvages can pick one ID. The requests are not read against each store's documents. The sweep can harm an older backup that is missing from both listings at once.
- **Pages:** pages-1, and most of the smaller ones. The pages' new tests were not run against the old pages.

## Fixed, but not yet tried by a new tester

Voters, probes and drain; accounts and relays; labels and rankings; whole answers; Tap and handles; the sinks; the pages; the fixes of fixes-1, 2, 4, 5 and 6.

## Changed tests

A second reader found 32 as strict, and three weaker. `endUnheard` is mended. These are left:

- `TestZoneSeeds` no longer wipes one of five copies while a zone is out. **When its stand-in, `TestFiveCopiesLoseADiskWhileTwoAreDown`, was made to start the wiped node and try a write before `TrustDisks`, it did not end in 50 s.** That is untraced, and may be a stop that `trust-disk` does not cure.
- The fate `leaveCopy` in `exportdown_test.go` now has the relay's word. The old fate should come back beside it, and require only that the account is hidden.

These have had no second reader: `await-ready` accepts that `/restartz` names a broken link, once the scenario has cut one. The long stories of `TestRefills` have two hours of virtual time, and not 30 minutes. And the order in `TestLatestOrderChild` above.

## Not yet run

Fresh seeds at scale. The earlier groups of cases. A checked upgrade from 45b8896 on the newest code (`ops/checker/run.sh` among the scripts). The cost of any fix but the bucket's.

## By reading

- `MayBeOld`, `Witness` and `shard.present` are used before the raise. A rollback in the middle of a recovery is untested.
- The call `tap.open`, a field of `tap.look`, and the slots that sinks-7 changes are not behind version 6, and were not tried beside 45b8896. conn-2, conn-7 and t-clients-4 have no test of their own.
- `Shard.VersionIn` does not know the state row's `Hosted` and `TakenDownAt`.
- The fix of quorum-12 lets an operator split a cluster by removing each side of a partition from the other.
- A relay's routine listing counts as a gap, so first loads ask it about each account meanwhile.
- The pass over `queryLabels` begins again when its follower moves.
- A damaged manifest keeps erased data past its date.
- `TestRequestsOfAFrozenNodeAreNotRefused` only calls its mock. Some tests take bytes from `crypto/rand`. `ExpectFailure` has no time limit.
