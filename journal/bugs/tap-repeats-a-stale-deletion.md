# A restart cut short Tap's repeat of an old deletion

**Found by** an independent, model-run test of the fixes to Tap. An account had a late ack, was deleted, returned and had another late ack. The node restarted during the repeat, and the app kept 3 of 107 records. [A fix](tap-repeats-that-never-came.md) had caused it.

**Cause.** A doubt that had all its answers no longer held the saved position, but went on collecting events. The next late event opened it again, with a deletion that the position had passed.

**Fix.** Such a doubt begins afresh. Its events were acked before the new one was sent, so none of them needs a repeat.

**Test.** `TestASecondSlowClientBringsBackNoDeletionThatTheSavedPositionHasPassed`.
