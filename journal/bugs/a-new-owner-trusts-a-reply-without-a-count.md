# A new owner takes a reply without a count for a full allowance (open)

**Found by** `TestSeeds/59`, in a full run of the checks. It is older than the fixes around it: 4dd160dd failed 4 of 60 runs, and 6dffd010 1 of 180.

**How it showed.** A host that allows 10 requests in 5 s refused one, just after its shard's lead had moved. That breaks P6.

**Cause,** traced with `SCHEDULE=310227277` on 6dffd010. The last owner had left one request of the window. The new one waited its handover, and sent its single first request. That was a `subscribeRepos`, whose 101 has no `RateLimit` headers. `Host.Observe` set `heard` all the same, so the ledger went on from a full allowance, and the next request was refused.
It may also be the cause of seed 4419169.

**Fix, not yet made.** While a limit is known and no reply to this owner has stated its count, each reply should be followed by another `ledger.handover`. That needs a bound, for a host that has stopped stating its limit.
