# A Tap client that had acked everything fell out of a short log

**Found by** an independent, model-run test of the fixes to Tap. With `--feed-keep 1m`, a connection broke over an event, and that account was deleted and returned. The client got 410. [A fix](tap-repeats-that-never-came.md) had caused it.

**Cause.** The first copy's ack never came, so the doubt held the saved position for all its ten minutes.

**Fix.** It holds for at most a quarter of the log's age, as a handle's check does. It then gives up the deletion, so that its repeat can be cut short without harm.

**Cost.** With a log of under 40 minutes, a client that is slower than that quarter can keep a record from before the deletion.

**Left.** The bound knows only the log's age, not a limit in bytes, and begins again when the hub moves to another node.

**Test.** `TestALostAckHoldsTheSavedPositionForOnlyPartOfAShortLog`.
