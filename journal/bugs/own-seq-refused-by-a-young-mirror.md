# Jetstream refused a seq that it had just given

**Found by** an independent, model-run test of recorded requests (K125).

**How it showed.** With stopped shards and many reconnections, a seq pointed to before the mirror began, and got `CursorTooOld`.

**Cause.** The mirror's beginning counted as a loss, also for a seq from after it.

**Fix.** Such a seq goes on if no shard has lost or trimmed anything since. After a real loss it is still refused, as it may be older than it looks.

**Test.** `TestAnOwnSeqThatPointsBeforeTheMirrorBeganGoesOn`.
