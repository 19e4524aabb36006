# Tap repeated two slow events for ever

**Found by** an independent, model-run test of the fixes to Tap. The app took longer than the timeout for each of two events of one account, and acked every copy. It got 27 copies in 80 seconds.

**Cause.** Any late ack called for all of the doubt's events, even the acked one. That repeat timed out too, and its ack called for the next.

**Fix.** A late ack calls only for what was sent after its event, since it can have undone nothing else. Each round so begins later than the event that called for it, and the last event calls for nothing.

**Not chosen.** Never doubting a repeat: a slow client can apply its copy last, as it can any other.

**Test.** `TestRepeatsEndThoughEveryCopyIsAckedLate`.
