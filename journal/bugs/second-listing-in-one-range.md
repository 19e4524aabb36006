# After a failover in a first listing, the second took half an hour

**Found by** the list of known bugs (K37), where it was a guess. It reproduced at the first attempt, on the made-up clock.

**How it showed.** A host of 4,000 pages, at 10 requests a second and 550 ms a page, can be listed in 400 s. Its owner changed twice during the first listing. The next whole listing ended 32 minutes after the stream went quiet, where ten are promised.

**Cause.** A listing is divided into parallel ranges at cursors from the one before. Those were only in the owner's memory, so all that earlier owners had read became one range, read a page at a time.

**Fix** (`internal/hosts/sweep/listing.go`). A listing of one range saves up to 256 evenly spread cursors with its place. The same case now takes 402 s.

**Cost.** About 10 KB more in a large host's row, during such a listing alone. A first listing that an earlier release began has none for the pages that it read.

**The rest of K37 breaks no promise.** The ten minutes are for a quiet stream. The 24.6 minutes of `quiet/never` are on one that stays busy, for which P3 gives half an hour.
`quiet/long-listing` is close to its limit by design, since its pages alone take 560 s of the host's allowance. Neither scenario was run again for this.

**Test.** `sweep.TestAFailoverInTheFirstListingLeavesTheNextWithinTenMinutes`.
