# The cache of totals grew without bound under plain reads (counts-1)

**Found by** an independent, model-run test: 1 GiB after counts of 1.6 million posts, for a bound of 256 MiB.

**Cause.** A total's size was computed again at each renewal, and depended on which list of apps the last reader had given. So more was subtracted than had been added. A total's changes were never charged, nor was a list that only it held, and the bound was looked at only when a name was new.

**Fix.** A total remembers what it was charged, and to which generation. Each generation keeps each list of apps once, and pays for it once. The bound is enforced after every change. Charging each total for its whole list would have been simpler, but halves the cache at 64 shards.

**Cost.** None that `BenchmarkTotals` shows: 25 known names take 8 to 9 µs, for 10 to 13, and new ones 36 to 46 µs, for 38 to 41.

**Test.** `layers.TestTotalsStayWithinTheirBound` adds up what can be reached, and not what was charged.
