# A second reading of the changed tests (8ca8114f to a638004b)

By reading only. It covers `*_test.go`, `sim`, `scenarios` and `audit`; the last two did not change. New tests are left out.

## Weaker

| Test | How |
|---|---|
| `cluster.TestALostVoterIsRemovedBesideANewMachineWhileTheThirdIsDown` | **Deleted.** It demanded that the survivor goes on with a new machine, and loses no write. That now needs `cluster recover`. The journal gives the reason (a split), and the test in its place demands a refusal. |
| `labels.TestAFormerKeyCountsUntilItWasReplaced` | Lost "no label is passed over while the directory is down". Its replacement has no listing, so it covers only the stream. **That hides a real bug: mends-1.** |
| `engine.TestAPurgedPersonIsNeitherServedNorKept` | The clock jumps eight days before the store is searched. Only the deleted account's private keys need that, but the untracked account's rows and both handles get it too. Sealing an untracked account would pass. Search for those before the jump. |
| `actor.TestNoWordsInAnyOrderShowOrPurgeWronglyOrLeaveARepoStuck` | Allows a purge by a host that never had the account, after 14 days. A DID with no host for two weeks, or a relay's listed `deleted`, now counts as an announcement, also for the rules about hosts. These follow new rules of the product, and there are six more moves. |
| `changelog.TestAnAccountsReturnMovesNoIDOfAResumedTap` | The same events in the same slots are demanded only of a resume at version 6. For version 5 it checks only that the first slot is above the earlier reader's, and reads no event. At version 6 it is stricter. |
| `handles.TestAFloodOfNamesStaysWithinTheBudget` | One answering domain may take 4 times the rate, where it had 2.5. That is the intended change. It is stricter about other domains. |
| `larkfeed.TestAnswersSayThatAnAddedCollectionIsNotFetchedYet` | `Top` may now be empty, if no ranked post is fetched. Otherwise it is stricter: the exact list, and `Latest`. |
| `sim/scenario`'s `probe`, so the stories of `virtual/links_test.go` | After a `cut-link`, a refusal with "while a link is broken" passes. `linkCut` is never cleared, so that also holds after the heal, and for any probe without a judge. A node that never notices the heal would pass. Clear it in `heal`. |
| `archive.TestNoBadReplyMakesASweepHarmABackup` | Every manifest but the first now has `Previous`, so the old faults no longer meet manifests without it. It has one more fault. |
| `feed.TestAConsumerThatStopsReadingHoldsLittleAndIsCharged`, and the tests that use `stall` in `recall_test.go` | `readAhead` sends every lane away from the tails by hand. The bounds stand, but the path that plain `Read` takes is no longer the one judged. |

### Only in time or set-up

| Test | How |
|---|---|
| `virtual.TestRefillChild` | Stories with a lack get two hours in all, not 30 minutes. A refused backup has a new limit of ten. |
| `virtual.TestLateMoveChild` | `playStory` drops the bubble's 30 minutes, and the story no longer waits six minutes. All else is stricter: the expected failure is a real check. One new story is an expected failure (mends-5). |
| `virtual.TestLatestOrderChild` | Awaits the refill after a recovery, so the next orders and backup never meet one. It gains a check, and a limit of ten minutes for the refill. |
| `virtual`: "deleted on a host that answers ...", and "... that has no listing ..." | The relay is made unaware of the deletion. The assertions are the same. An aware relay now leads to a purge, by design. |
| `pebbledb.TestAPassFitsItsStepsToTheDisk` | Each turn ends with 5 s, not 1 ms. On the whole it is stricter: the sleep that avoided late deletions is gone, and they take 2 s. |
| `virtual.TestZoneChild` | A wipe among five copies gets `trust-disk` and a longer replay window. That harm was skipped before, so it is stricter on the whole. |

## As strict

- `cluster.TestANodeWithAnOldAppDoesNotLead`, `TestDrainingTheOnlyNodeWithAnAppEndsWithTheReason`, and the three `TestADiskFromWhen...`: signatures only.
- `virtual.TestDeputyChild`: its set-up moved. The village's servers: new options, off by default.
- `replica`'s `asHeir`, and `tap`'s `postFor`: a new field, and a lease that begins at 0.
- `store/losses_test.go`: three new names are classified.
- `clickhouse`'s `crashInAView`: gains an expected failure, which skips nothing.
- `sim`: `announce-handle` and the step `trust-disk` are additions.

## Stricter

- `cluster.TestADiskFromBeforeGrowthAtTheSameAddresses`, `engine.TestAChangedListUndoesNoLiftingFromBeforeOrdersHadPlaces` and `TestARestoreRefusesAnExportThatIsOlderThanItsBackup`: expected failures became checks.
- `cluster.TestFiveCopiesLoseADiskWhileTwoAreDown`: no write meanwhile, and both nodes are named.
- `jetstream.TestACursorThatIsOlderThanTheLogIsMovedUpAndToldSo`, `TestAClientIsToldThatADamagedReposResyncMayLackDeletes` and `TestAClientThatIsPastTheTimeOfATrustIsToldWhenTheShardIs`: also demand `info`. The first one's cursor is no longer from before the mirror began.
- `replica.TestOneEndOfAMoveOutlivesTheOtherVoter`, `clickhouse`'s `forgottenText` and list of sessions, and `interop.TestBackupsAndExportsInSeaweedFS`: more checks.
- `virtual`'s `fates`, `endUnheard`, `backupFromBeforeTheRaise` and `TestWritersOfOneBucket`: one more account, check or story each.

## What became of the weaker ones

By a reader who wrote none of them.

| Test | Now |
|---|---|
| `TestALostVoterIsRemoved...` | Rightly gone: what it demanded lets both sides of a partition go on. With that behaviour put back, `TestTheSidesOfAPartitionCannotRemoveEachOther` fails. `TestTheAdviceToTheLastNodeWorks` has the cures that remain. |
| The labels' test, and `probe` | Mended earlier. |
| `TestAPurgedPersonIsNeitherServedNorKept` | **Put back.** Both handles, all of the untracked account and the deleted one's log items must be gone before the jump. |
| `TestNoWordsInAnyOrder...` | **Narrowed.** Two weeks with no host no longer count as an announcement, and excuse nothing once the DID has a host again. The 14 days and the relay's list are the manual's rules. |
| `TestAnAccountsReturnMovesNoIDOfAResumedTap` | **Reads the events again** at version 5. Each must come again, in a slot above all that were used, and the app must end exact. The same slots cannot be asked for, as they are meant to be new. |
| `TestAFloodOfNamesStaysWithinTheBudget` | As strict as the product allows: one domain may now use the whole rate, and the flood lasts three seconds after a burst. Other domains must still get theirs. |
| `TestAnswersSayThatAnAddedCollection...` | **Put back.** `Top` must have posts once the host is up. |
| `TestNoBadReplyMakesASweepHarmABackup` | **Put back.** Every fault meets both kinds of manifest. The old faults pass. The new one harms a backup that no later manifest names, as with those of version 5, and is an expected failure. |
| `TestAConsumerThatStopsReading...`, and `stall` | **Put back.** Plain `Read` is judged by the old bounds, and by `TestAReaderThatHasYetToAskLosesAnAccountThatIsHidden`. For a named reader, `readAhead` is plain `Read`. |
| `TestLatestOrderChild` | **Put back** for orders, which meet a refill again. A backup is refused during one. It then [failed by chance](../bugs/unerase-waits-for-a-restored-erasure.md), for an older reason. |
| `TestRefillChild`, `TestLateMoveChild` | Kept. The 30 minutes only guarded against a hang, and each wait has a limit of its own. `TestADeletedAccountIsHiddenAndPurgedInTime` times the purge. |
| The two stories with an unaware relay, and `TestAPassFitsItsStepsToTheDisk` | Kept, for the reasons in the table above. |
| `TestZoneSeeds` | Unchanged for three copies. **For five it is weaker than at 45b8896, and must be:** with a zone out, a third fault leaves two of five, and [going on there loses writes](../absent-votes.md#five-copies-with-two-away). Each harm is still played, and again with one node out, where no order may be needed. |

## Other changes

From a638004b to eca5c439 no existing test changed, but for the mending of `linkCut`. Since 45b8896:

| File | Verdict |
|---|---|
| `engine/scope_test.go` | As strict. Only its choice of a port changed. |
| `replica/resize_test.go`, `larkfeed/page_test.go` | As strict. The same ranges are drawn from the test's seed, by a source that goroutines can share. |
| `testenv/openbug_test.go` | As strict. The check now runs inside its test, so a crash or a hang fails the run, as any test's does. A skip before the check is an ordinary skip. |
