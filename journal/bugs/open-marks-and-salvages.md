# What is still open in salvages, recoveries and their marks

**Found by** independent, model-run tests of the fixes (retest-3 to 7), and our own reading. Each has a test that is expected to fail. No fix was built for any.

| How it shows | Cause, and what a fix needs | Test |
|---|---|---|
| A salvaged repo can go back, or be filled with an old copy (K107). | Its last change has left the log, and no other row has the revision. | `engine.TestASalvagedRepoKeepsARevisionThatHasLeftTheLog` |
| A few repos that a salvage cannot name are not filled. | They cannot be told from purged ones. | `engine.TestABackupFillsTheFewReposThatASalvageCannotName` |
| A salvage yields to the backup, and later tracks go with no mark (retest-4). | `Combine` only demands a list. | `engine.TestTracksThatGoWithAYieldingSalvageLeaveAMark` |
| A chosen mirror that is recovered from a named salvage has no mark. | `lostTracks` looks only at restores. The layout does not say that a recovery used a salvage. | `recoveryFromANamedSalvage` |
| Before the raise, a salvage loses tracks with no mark. | Tracks have no rows yet. | `salvageLosesTracksBeforeTheRaise` |
| A recovery loses an account that was tracked again before the raise. | Both orders have the earliest place. | `recoveryLosesARetrackBeforeTheRaise` |
| A whole mirror keeps `loss` (retest-3, caused by the fix for mends-7). | A list does not say that it has all tracks. That fix stays, since a short answer with no mark is worse. | `salvageLacksOnlyAnEmptyShard` |
| In a mirror of the whole network, a count just after `track` has no mark (retest-5). | The census lasts 2 ms a shard. Without that, requests would read every shard's header, which we have not timed. | `countAfterATrackInAWholeMirror` |
| A recovered shard answers before it has the labels that only `queryLabels` has. | Only a stream that lacks its start waits for that pass. | `recoveryLacksListedLabels` |
| A repo that was already inactive in the backup is not filled (retest-6, caused by the fix for rescue-3). | The salvage does not say whether it has been deleted since. That fix stays, since serving such accounts is worse. | `engine.TestABackupFillsARepoThatWasAlreadyInactive` |
| With a stale export, a salvage loses later tracks with no mark (retest-7). | One old track satisfies `lostTracks`. | `salvageWithAStaleExport` |
| Jetstream misses a delete that a load covers, while the key is in doubt (K103). | The frame is not kept for the key. | `actor.TestADeleteThatALoadCoversWaitsForTheKey` |

The names in lower case are stories of `virtual.TestAnswersAreMarkedExactlyWhenTheyAreShort`.
