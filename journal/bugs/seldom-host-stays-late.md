# A host that seldom commits stayed as late as its relay (K151)

**Found by** the list of known bugs.

**Cause.** It took eight late commits to open the host's own stream, and other hosts' timely commits in the same quarter second. The stream then closed after 30 s, before the next commit, and the host passed for one with a slow clock.

**Fix.** Two late commits will do if they are 30 s apart. The stream stays open until the relays bring the host's next commit, and from then on while it is ahead of them with each.

**Its test found,** by failing now and then, that a stream which a poll had opened for one missing commit wiped the count at its end. Only the comparison does so now.

**Cost.** A quiet host whose clock is slow holds one socket until its next commit, for a day at most.

**Test.** The last story of `virtual.TestNoWaitOutlastsItsReason`.

**Still open.** The first two commits are late, since nothing else shows the fault (`TestOpenBugsOfSync`). K151's limits with thousands of streams were not touched.
