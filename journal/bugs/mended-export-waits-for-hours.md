# An export that had been broken for long was fetched up to six hours after it was mended

**Found by** the list of known bugs. The same held for one that was late, and after a 501.

**Cause.** The wait grew with the time for which downloads had been of no use, whatever they cost.

**Fix.** If the host sent 32 MiB or less, the wait is eight minutes at most.

**What is left.** Only a download shows that an export is sound again. A larger one keeps the long wait, since 2 GB every eight minutes is 360 GB a day from one host for one repo.
An account that its host calls active, and twice refuses to export, also still waits six hours, because such a host is promised at most two fetches.

**Cost.** 180 downloads a day for each such repo, where there were four.

**Test.** `virtual.TestStories`: "an export is mended after long", "getRepo comes back after long". `actor.TestALargeExportThatWasBrokenForLongIsLoadedWithinTenMinutes` and
`actor.TestAnExportThatWasRefusedTwiceIsLoadedWithinTenMinutesOfItsReturn` are expected to fail.
