# A new owner took a reply without a count for a full allowance

**Found by** `TestSeeds/59`, in a full run of the checks. It is older than the fixes around it: 4dd160dd failed 4 of 60 runs, and 6dffd010 1 of 180.

**How it showed.** A host that allows 10 requests in 5 s refused one, just after its shard's lead had moved. That breaks P6.

**Cause,** traced with `SCHEDULE=310227277` on 6dffd010. The last owner had left one request of the window. The new one waited its handover, and sent its single first request. That was a `subscribeRepos`, whose 101 has no `RateLimit` headers. `Host.Observe` set `heard` all the same, so the ledger went on from a full allowance, and the next request was refused.
A first request that failed, or was given up, let the next go at once too. It may also be the cause of seed 4419169.

**Fix.** Until a reply to this owner states the count, each permit is followed by another `ledger.handover`, which the predecessor's reserve pays for. The bound is one window from the move, when the predecessor's requests have left the count.

**Cost.** If the first reply has no count, the second request waits: 1.15 s at the reference PDS. A host that has stopped stating its limit gets a tenth to two fifths of its rate, for one window or 16 successes.

**Tests.** `budget.TestANewOwnerSpendsOnlyTheReserveUntilAReplyStatesTheCount` fails in all four cases without the fix. `TestSeeds/59` passed 120 of 120 runs with it, which by itself proves little at so low a rate.
