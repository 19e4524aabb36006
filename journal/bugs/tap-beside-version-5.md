# A resumed Tap's ids differed between the releases

**Found by** reading, and shown by an independent, model-run test of the clients and connectors (feeds-4). After an upgrade, 21 of 26 unacked ids named another record.

**Cause.** The fix of sinks-7 gave a turn to each load number of an account without a copy. Any replica makes pages, so the same log had two numberings. The call `tap.open` and a field of `tap.look` were also used before the raise.

**Fix.** The consumer's row says which rule its resume has (`EveryLoad`), and only version 6 sets that. Under the old rule, an account's return shifts the slots past all that were given, as an erasure does. The call and the field wait for the raise.

**Not chosen.** Asking the shard's version at each reading would renumber at the raise. Refusing `resume` until then would break the released steps for a restore.

**Cost.** Until the raise, a hub that moves to another node does not wait for the last one's open requests.

**Tests.** `TestATapThatWasResumedBeforeTheRaiseKeepsTheTurnsOfVersion5`, `TestAnAccountsReturnMovesNoIDOfAResumedTap`, `TestALookSaysNothingOfALapseBeforeVersion6`, `TestTapGoesOnThroughAnUpgradeAndARollback`.
