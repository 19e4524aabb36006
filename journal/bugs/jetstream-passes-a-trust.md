# A Jetstream client got past a trusted disk untold

**Found by** reading, and then shown by `AClientThatIsPastTheTimeOfATrustIsToldWhenTheShardIs`.

**What went wrong.** A Jetstream cursor is a time, and was compared with the time of the `trust-disk` order. But a shard hears of the order only once it has a leader, which may write first.
A client that read one such entry, or only the tick of an idle shard, was past the order's time. It was neither closed nor given the header, and kept what the lost writes had sent it.

**Fix.** The shard notes the position at which it heard, and cursors are compared with that. No reader can be past a position before it is written, and `time_us` never passes a shard that is unread.
The word can thus come a second or so after the first new events, but it comes.

**What a time cannot show.** If the lost leader's clock was ahead of its successor's by more than the whole outage, a cursor from the lost writes lies past that position too. Only a timeline could tell, and `time_us` has no room for one.
