# Tap repeated an acked event for ever, and its repo never moved

**Found by** an independent test of [the fix for events that are never acked](unacked-repo-holds-its-shard.md), which caused it. The app took longer than the timeout over one event, with 6 MB behind it.

**Cause.** The late ack started the hub again, to read what had been shed. It went on from the end of a page, or from an older event without an ack, and so sent the slow event again. That timed out, and the rest was shed again.

**Fix** (`internal/tap/shed.go`). The new hub learns from the old one which events were acked, and leaves them out. That counts only if the shard shows that no other hub had the consumer in between:
that one may have repeated an event, and its successors must then follow.

**Cost.** None. Fewer events come again.

**Tests.** `TestALateEventNeedsOnlyOneAck`. `TestOrderAndIDsSurviveAnyFailure` now leaves the acked events out in the same way.
