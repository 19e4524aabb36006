# A hidden host's frames filled the disk

**Found by** an independent, model-run test (stress-4).

**How it showed.** A hidden host went on committing. After 105 s a disk of 450 MiB was full, all commits stopped, and `unhide` failed.

**Cause.** The only bound was 64 MB for each repo.

**Fix.** Each leader counts its shard's frames, and drops those past the shard's share of the disk. A fetch makes up for them, so consumers get those commits as one difference. The status and the metrics have `inbox_bytes`. See [the design](../disk-space-has-one-owner.md).

**Tests.** `TestAHiddenAccountsFramesStopAtTheirShareOfTheDisk` and `TestInboxesHaveABoundForTheNode`.
