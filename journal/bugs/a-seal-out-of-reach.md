# A seal out of reach ended the node, and a deleted one was never made again (public-7, public-6)

**Found by** an independent, model-run test, after public reports about systemd: an update changes the owner of a directory in `/run`, and a logout empties `/dev/shm`.

**Causes.** After a failed write the file was spoilt through its descriptor and then deleted, and a failure of the second step was a panic. And nothing opened a seal after the start.

**Fix.** Either step is enough. The node ends only if both fail on a file that has held a seal, since it would then say less than was acknowledged.
Twice a second the node looks for its file, and makes a new one if that has failed or gone. So an idle node notices too.

**Why that is safe.** The record and the counts are in memory, and each acknowledgement passes the seal's lock. So the new file says what an unbroken one would. The old one is spoilt, and a copy of it lacks the new inode's identity. A run that a copy has displaced gets no new file.

**Cost.** Two `stat` calls a second. A node that ends within half a second of the deletion still starts without a seal.

**Tests.** `replica.TestASealThatIsDeletedUnderARunIsMadeAgain`, with an old disk and a displaced run as its controls, and `TestASealThatIsOutOfReachIsSpoiltAndReported`.
