# Telling damage in the log from a torn write

**Problem.** One flipped bit in the middle of a lone node's newest log file sent 115 of 200 repos back in time, with nothing logged.
Reading stopped at the first bad checksum, as it must for a torn write. A missing newest file was not noticed at all.

| Option | |
|---|---|
| Look for a sound record after the bad one | A tear can leave later sectors and lose earlier ones, so it raises false alarms. It misses the last record and a file that was cut. |
| Each write names the previous sync | No false alarms, but it misses the same cases. |
| A second file that says how far the log was synced (kept) | It finds all of them. It has to be written after the log's sync and before the acknowledgement. |

Only the last was built. Syncing that file doubles the syncs, so it is synced with every write only where the node is some group's only voter.
Elsewhere it is written every time and synced with each segment. A kill loses nothing of it. After a power cut, damage to the last
segment may pass for a tear, and that is safe, because every start is treated as a possibly [old disk](old-disks.md).

**Healing is going back.** The log is cut at the damage, and the node is an old copy of itself. Throwing the whole log away would be less
code, but leaders trim what all replicas have acknowledged, so one bit would cost a snapshot of every shard. Sealed segments are not read at a start. Only
the entries that the data store lacks are checked, and a bad one cuts only its own group.

An old disk is safe while most of a group remembers. Damage is known, unlike an old copy, so the replicas tell each other of it, and a group
of which a quorum is damaged waits for `trust-disk`.

**A lone node has no switch to go on anyway.** Its consumers' positions would be given out again for other changes, which a restore guards against and this would not.

**Found on the way.** The property test failed where nothing was damaged twice. A torn write can leave an entry without the state record that follows it.
The first start kept that entry, and wrote a summary with all states last, which dropped it again. The second start then found a gap and refused.

**A wrong guess.** I took the loss of the second file for harmless, since it holds no data. An independent check removed it, flipped a bit, and 54 to 188 of 200 repos
went back again. The data store now remembers that the file should exist, and its absence is damage. A log of format 1 has none, and is searched for sound records past the bad one.

**Left.** A sealed segment that is cut *and* has lost its summary is noticed only by the gaps that it leaves.
