# With two of three disks full, adding a node did nothing

**Found by** the independent test of disks.

**How it showed.** Three empty nodes joined, and had no copy after 40 s.

**Cause.** The leader had appended writes that its full followers refused, and the change of members lay behind them in the log. The plan also balanced by number alone,
so it could move the one copy that had room.

**Fix.** The leader holds new writes while the voters with room are no quorum, and sends its remaining ones to the fewest full voters that make one. A full follower refuses only below
half of its reserve. A shard with half of its copies on full disks moves those first.

**Cost.** A full node may spend up to half of its reserve. Below that, space must be freed.

**Tests.** `replica.TestANodeCanBeAddedWhileMostDisksAreFull`, `cluster.TestShardsLeaveFullDisksUntilTheyCanCommit`.
