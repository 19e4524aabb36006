# A verdict's ack ended the second check of the same handle

**Found by** `TestEveryHandleFollowsThoughChecksOutgrowMemoryAndHubsStop`, in about one run of six. The app kept `handle.invalid`.

**Cause.** A stored check's verdict was in flight while the log was read again from before it. Its ack deleted the row that the second reading had just stored.

**Fix.** Reading that change again takes the row from the verdict in flight.

**Cost.** None.

**Tests.** That one.
