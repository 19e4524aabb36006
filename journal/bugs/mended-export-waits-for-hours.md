# An export that had been broken for long was fetched up to six hours after it was mended

**Found by** the list of known bugs. The same held for one that was late, and after a 501.

**Cause.** The wait grew with the time for which downloads had been of no use, whatever they cost.

**Fix.** The wait is eight minutes at most, or four times as long as the download took. So any export that takes under two minutes is loaded within the promise.
The first fix stopped at 32 MiB. We looked for a cheap sign that a larger one is sound, and found none: hosts stream exports with no length or tag, and a missing block shows only at the end.

**Cost.** 180 downloads a day for each such repo, where there were four. That is 360 GB a day for a repo of 2 GB, and at most a fifth of one connection's time.

**A short refusal.** A random run (`TestSeeds`, seed 577) had a host refuse an export for 13 s while it called the account active. That used up both of the fetches that such a host is promised, and hid
the account for six hours. The second fetch now waits four minutes, as it already did if the export was said to be missing. The account stays hidden meanwhile, unless an event calls it active.

**A long refusal** outlasted both fetches, and still waited six hours. A third fetch seemed the only cure, and each fetch shows the account and hides it again.
But the host's status is being checked anyway, every few minutes. From four minutes after the last fetch, such a check now also asks `getRepo` and reads only the header. The account stays hidden until that succeeds.
The cost is one more request for each check, so up to 720 a day for each such account, where `getRepo` was asked four times.

**Test.** `virtual.TestStories`: "an export is mended after long", "getRepo comes back after long". `actor.TestALargeExportThatWasBrokenForLongIsLoadedWithinTenMinutes`, `actor.TestAFirstLoadOutlastsAShortRefusal`.
`actor.TestAnExportThatWasRefusedTwiceIsLoadedWithinTenMinutesOfItsReturn`, and the stories "a host refuses an export for long".
