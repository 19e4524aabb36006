# A restore forgot that shards lacked repos

**Found by** reading, while the rule for whole answers was built, and by an independent, model-run test of the operator's tools (admin-5, admin-6).

**How it showed.** After `--accept-partial`, a backup and its restore gave short counts with no mark. So did a salvage that was made during a refill, or that had lost repos itself.

**Cause.** Only the layout knew, and backups do not have it. Before the raise to version 6, not even the layout kept an accepted loss. It now does, once every node has this program.

**Fix.** A backup names its short shards, in a file's start and in each part in a bucket. The restore puts them into the new layout, where the usual refill searches for the rest.
A loss that was accepted, or that the salvage has reported, marks answers. A refill that was under way still fails reads.

**Test.** `virtual.TestARestoreKeepsWhatTheMirrorLastKnew`, the last five stories.
