# A cursor from writes that `trust-disk` gave up was accepted

**Found by** the review of the change log, by reading. It was then shown on the change log's own test shard.

**Cause.** `trust-disk` on an old disk winds a log back under the same cluster id. Positions are times, so the log soon passes the lost ones, and a cursor there looked like any other.

**Fix.** Each leader begins with a notice of the head that it found. A reader that stands between that head and the notice was sent something that is gone, and is refused with `Restored`. The ready sink starts again.

**Left.** A consumer that keeps no cursor needed [more](ack-from-lost-writes.md). The notice is trimmed like any entry, and a cursor that old counts as an ordinary lapse.

**Cost.** One small entry at each change of leader.

**Test.** `changelog.TestACursorFromWritesThatTheSameClusterHasLostIsRefused`. The random tests now change leaders too.
