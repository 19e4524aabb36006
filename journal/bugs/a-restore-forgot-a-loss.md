# A restore forgot that shards lacked repos

**Found by** reading, while the rule for whole answers was built.

**How it showed.** After `--accept-partial`, a backup and its restore gave short counts with no mark. So did a salvage that was made during a refill, or that had lost repos itself.

**Cause.** Only the layout knew, and backups do not have it.

**Fix.** A backup names its short shards, in a file's start and in each part in a bucket. The restore puts them into the new layout, where the usual refill searches for the rest.
A loss that was accepted, or that the salvage has reported, marks answers. A refill that was under way still fails reads.

**Test.** `virtual.TestARestoreKeepsWhatTheMirrorLastKnew`, the last three stories.
