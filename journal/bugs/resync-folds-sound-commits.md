# `resync` of a healthy repo folded sound commits

**Found by** the independent test of the sync core. The feed never heard of a post that was made and deleted during the download.

**Cause.** A forced fetch held back even a commit that followed the held revision, and the export then passed it.

**Fix.** Such commits apply during the fetch. An export that is ahead of a healthy repo waits 3 s for the stream.

**Cost.** That wait, where the stream has really lost a commit.

**Test.** `actor.TestCommitsApplyOneByOneDuringAResyncOfAHealthyRepo`.
