# Four ways in which Tap made up for no slow client

**Found by** an independent, model-run test of the clients and connectors. Each time the app kept a deleted post.

| Trigger | Cause | Fix |
|---|---|---|
| Another account's erasure, while one of several clients works on a create | The next hub gave the event to another client, and did not know that it had been sent. | A hub with several clients doubts what is in flight as it stops. In case it is killed, [its copies](tap-repeat-dies-with-its-hub.md) name what has been in flight for half a second. |
| The same, while a webhook's request is overdue | The request ended with its hub. | It lasts as long as the node, and its answer goes to the node's newest queue. |
| An event times out, and goes to the same one of several clients again | Only a change of client made a doubt. | With several clients, every second sending does. |
| The account is deleted and returns, or is erased | `active` counted as undoing `deleted`, which alone clears the records. An erasure dropped the whole doubt. | A repeat begins at the last deletion and then has every event. An erasure leaves the deletion, if that has no handle. |

A repeat that deletes an account and builds it again would do harm if a restart cut it short. So the shard's saved position stays before the return while such a repeat can be due.

**Not chosen.** Doubting a single client's events too would send it a third copy of each after every erasure, to no purpose.

**Cost.** After such a return, a restart can repeat up to ten minutes of that shard.

**Left.** An event that went out within a second of its hub's being killed.

**Tests.** `TestASlowClientsSecondCopyIsMadeUpFor`, `TestAnEventThatWasInFlightAsItsHubEndedIsInDoubt`, `TestAnOverdueRequestOutlastsItsHub`, `TestARepeatHasTheDeletionOfAnAccountThatHasReturned`, `TestARepeatHasOnlyTheDeletionOfAnErasedAccount`.
