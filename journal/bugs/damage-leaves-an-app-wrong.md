# Damage left an app's counts wrong for good

**Found by** the list of known bugs, and shown by the test of those. One bit flipped on a lone node, in a repo of 400 likes. After its deletion Larkfeed counted 27, and after a hiding and a return 427. Only an alert told.

**Cause.** The records that cannot be read give no deletes, and the app went on as if it had had them all.

**Fix** (`internal/shard/apps/inexact.go`). The write that gives a version such a change also stops it in that shard, which then builds it again from the copies that it holds. Versions that format 2 had marked are built again after the upgrade.

Serving the old rows during the build would be more available, and wrong. They might also hold an erased person's words.

**Cost.** The app's reads that need the shard, which is all sums and searches, fail with `ErrLoading` for one shard's build. Readers of its log there start again.

**Tests.** `TestAHiddenAccountLeavesTheCountsEvenIfDamaged`, `TestADamagedReposPurgeIsReplacedAndCounted`, `TestADamagedReposResyncIsReplacedAndCounted`, `TestAnAppThatFormat2LeftInexactIsBuiltAgain`.
