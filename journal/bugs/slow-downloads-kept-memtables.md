# Slow downloads of a repo took a node past its memory limit (stress-1)

**Found by** an independent, model-run test: 36 clients at 100 KB/s took a node with a limit of 1 GiB to 1,318 MiB.

**Cause.** An export kept two Pebble iterators open while it waited for its client. Each holds the memtables and tables of its time, and was charged for none.

**Fix.** An export reads runs of 64 KB, each with an iterator that is closed before anything is written. Only the snapshot stays. The runs are of stored values, so no pack is unpacked twice.

Since loads go to bulk files, less passes through the memtables, and the same scene reached only 754 MiB, still rising. With the fix it reached 652, with more repos loaded.

**Cost.** In `store.BenchmarkExport`, 50,000 records take 39 to 47 ms, for 38 to 39. 5,000 take 6.7 ms either way, and 100 take 0.49 ms, for 0.40.

**Test.** `store.TestAnExportKeepsNoMemtableWhileItWaitsForItsReader`.
