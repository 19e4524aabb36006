# First-seen times were lost although a replica had them (record-11)

**Found by** an independent, model-run record of clients' requests.

**How it showed.** The leader had bad sectors in one repo, one follower was down, and the other had damage elsewhere in the shard. 27 of 301 first-seen times were lost, consumers lapsed, and the apps were rebuilt.

**Cause.** With no whole replica to rebuild from, the repo was repaired from its host, on top of what the leader could read. A peer that was still catching up counted as having no sound copy.

**Fix.** A replica with a sound copy of that repo takes the lead, and writes it anew for all. A peer that is up gets 15 s to check its copy. It cannot get longer, since its own catching up may need the repair.

Moving the lead was not enough: two damaged nodes gave each other the lead, and a node's mark could come back to itself. It now refuses that mark, and tries again. The peer that was catching up showed only in repeats of the test, in about 1 of 20.

**Left.** A replica that is down is not waited for, even if it has the only sound copy.

**Test.** `engine.TestTwoCopiesWithDamageInDifferentReposMendEachOther`.
