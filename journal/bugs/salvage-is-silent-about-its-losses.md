# A salvage did not say which records it had lost

**Found by** the independent test of disks.

**How it showed.** With a flipped byte in the survivor's records, `backup --salvage` said "Saved and checked" and no more.

**Cause.** Each node excused what it could not read while it wrote, and nothing reported that. By reading, it also took any of several equal copies, although another was sound,
and a shard whose records take over a minute to read failed as if it had no leader.

**Fix.** All shards are inspected first, and of equal copies the least damaged is taken. The file's description counts the damaged repos and names 20, and the command warns. Damage that appears later fails the salvage.

**Not changed.** A flip in any other row still ends a salvage with an error, and most of a small store's tables are such rows. States, counts and apps' rows cannot be fetched again or marked as missing,
so a mirror restored without them would answer wrongly. The disk is left as it was.
That was [mended later](../salvage-around-damage.md).

**Cost.** Nothing is written until all records have been read once.

**Test.** `engine.TestASalvageOutlastsDamageThatNothingHasMarked`. The choice among equals has none.
