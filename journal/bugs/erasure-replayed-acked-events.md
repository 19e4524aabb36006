# Each erasure had Tap's acked events sent again

**Found by** an independent, model-run test of clients and connectors (conn-4).

**How it showed.** With one record that the app fails on, an erasure in its shard brought 2,000 acked events again, and live ones came 50 s late.

**Cause.** A hub handed on what was acked only after shedding, only by slot, which an erasure changes, and only if it had itself read that far.

**Fix.** It hands that on whenever it stops to read again, by position in the log too, together with what it was handed and has not passed.

**Test.** `TestAckedEventsDoNotComeAgainAfterARowOfErasures`.
