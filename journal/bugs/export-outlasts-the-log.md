# An export that took longer than the log is kept always failed

**Found by** the independent test of the feed: with `--feed-keep 10s`, an export of 41 s ended with "the log does not hold this position".

**Cause.** An export reads each repo as it was at one position, by undoing later entries. Nothing kept those entries.

**Fix.** Its consumer holds the log in each shard for two minutes, and the reader renews that every 15 s for as long as it is being read. The hold is in the consumer's row, so it outlasts a failover.
A client that is killed or stalls renews nothing, and a drop ends the hold at once.

**Cost.** The log can pass `--feed-size` while an export runs. One write in each shard every 15 s.

**Test.** `feed.TestHistoryHoldsTheLogOnlyWhileItIsRead`.
