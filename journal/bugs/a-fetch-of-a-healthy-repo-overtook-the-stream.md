# A fetch of a healthy repo overtook the stream (part of fold-1)

**Found by** reading, as an open lead, and reproduced in virtual time.

**How it showed.** A repo committed twice a second. A fetch for more collections skipped the commits that were on their way, even with the relay only 1 s late. A `resync` did so once the relay was over 3 s late.

**Cause.** Neither asked `shard/missing.go` whether a stream might yet bring them. A fetch for more collections also held back all commits, since its export must not be older than the copy, and then passed over those in the inbox.

**Fix.** The export's commit becomes a hint, and the download waits until the repo has come to it, or that judge has given up. Commits are held back only from the export's revision on. The timer of 3 s is gone.

**Cost.** Such a download keeps its slot for as long as the relay is late, and six minutes at most. That slows a change of collections while a relay is late. An idle repo does not wait.

**Test.** `virtual.TestAFetchOfAHealthyRepoPassesOverNoCommit`: five of its first six stories fail without the fix. Its seventh, and `actor.TestCommitsThatWaitForAnAppAreNotFolded`, are expected to fail, and show what is left.

## The fix stopped other repairs

An independent, model-run test resynced a host whose relay was down. Its waiting downloads took all 256 slots, and gaps at other hosts stayed for 325 s.
Giving the slots up would leave the waiting exports with no bound. So eight on a node may wait long, and the others get the old 3 s (`TestFewDownloadsWaitLongForAStream`).

## What is left of fold-1

- **Those others.** They should drop their download, and be put off on disk as gaps are.
- **A change of key.** The new key's first commit vouches only for the last tree before it. Nothing tells the commits between from a thief's, made with the retired key, which P2 forbids. Only those that were verified before the change showed could be kept, with a mark in the inbox's rows.
- **64 MB in an inbox.** Any bound folds something.
- **A relay that is late, and has been quiet for 15 s,** shows no lateness. A listing then has a busy repo fetched, and it stays behind through its backoffs, even once the relay is seen to be late. The first version of the test met that.
