# With a flipped byte in each of two copies, a shard took no more writes

**Found by** the independent test of disks.

**How it showed.** One node discarded its copy, and its snapshot then failed for ever at the other's byte. The shard needs both voters, so no repair from a host could commit.

**Cause.** A replica was discarded as soon as a peer had the one suspected repo sound. A rebuild needs all of the leader's copy.

**Fix.** The other voters first read their whole copies, and the replica is discarded only while one that could do so leads. If none could, the repos are repaired from their hosts.
A check of the roots that damage has asked for now runs to its end before the next begins, since repeated reports kept restarting it.

A follower that the log no longer reaches still gives up its data before it has seen the snapshot. It can take no entry either way, so keeping it would help no quorum.

**Cost.** Each other voter reads the shard once before a rebuild.

**Test.** `engine.TestTwoCopiesWithAFlippedByteEachAreRepairedFromTheHosts`.
