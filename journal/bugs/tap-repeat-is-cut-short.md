# Tap repeated an acked create, and never the delete after it

**Found by** an independent, model-run test of the clients and connectors (feeds-1 and 6). An app that had been right kept a deleted record.

**Cause.** The fix of K115 repeated from memory all events that had overtaken a slow one. A hub that stopped meanwhile left the app in the past. Any erasure in the shard also dropped all that was kept for a repeat.

**Fix.** A repeat has only each record's last event, and none before an account's deletion, so it is harmless wherever it is cut. An erasure drops only that account's events, and the next hub on the node inherits the rest. An event causes no more repeats than it had extra sendings.

**Not chosen.** Holding the saved position for the ten minutes would outlast any hub. But each reconnection would do that in every shard, so each restart would repeat ten minutes of the network, and the new hub could still finish before the slow client.

**Wrong guess.** The next hub first inherited only acked events. A delete that was being repeated counted as unacked, so its create was left as the last.

**Left.** A hub on another node [knew nothing of a slow client](tap-repeat-dies-with-its-hub.md).

**Tests.** `TestARepeatHasNoEventThatALaterOneUndoes`, `TestARepeatOutlastsAnotherAccountsErasure`, `TestAnInheritedRepeatAndItsSecondReadingAreBothAcked`.
