# A hidden repo that was mended stayed out of an app's counters

**Found by** CI, once: `TestASalvageOutlastsDamageOutsideRecords/states_and_names` had counters that were 20 repos short, and the right number of records.

**Cause.** A build passes over a damaged repo, and notes the app in `State.Skipped`. That set also has the apps that want only active accounts, so only an active repo was replayed.
But a hidden repo can be mended too, without its host, if its copy gives its root after all. An app that counts hidden accounts then lacked it until the account returned.

In the test, chance decides whether the flipped block reaches back into the latest records, which marks sound copies as damaged. The new leader's build must then meet one before its second look does.
As it stood, the test passed 100 times in 100. With that block flipped on purpose it passed 16 of 16, and with the second look also 0.3 s late, 1 of 8 failed as in CI: 12 hidden repos were sound and still skipped. Wrong guess: the packed index had lost rows.

| Option | |
|---|---|
| Replay in the repair's own write | It misses an account that is hidden just after its repair, and an app's failure would undo the repair. Not built. |
| Tell the actor which apps want only active accounts | A new leader finds its work by the state alone, so a crash would lose the replay. Not built. |
| **A mark in `Skipped` that says why the apps wait** (kept) | It is the ID 0, which no app has. Earlier releases read it, and drop it at their next replay. |

**Left.** A repo that an earlier release has skipped has no mark, so it waits for its account's return or the app's next version.

**Test.** `engine.TestAnAppThatWasBuiltAroundAHiddenDamagedRepoGetsItOnceItIsMended`, which also restarts the node during the replay.
