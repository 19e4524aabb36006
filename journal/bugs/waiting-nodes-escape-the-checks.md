# Nodes that joined, or waited for a restore, escaped the checks of scope and collections

**Found by** the independent test of backup and restore, and that of apps.

**How it showed.** A mirror of ten chosen repos was restored to three nodes, two of them started without `--dids`, and became one of the whole network. A node that joined without `--collections` accepted a feed that could never deliver, and then could not restart.

**Cause.** Both checks compare a node's settings with its shards, and passed a node that had none yet.

**Fix.** A start waits for its cluster's restore before it judges its settings. A node with no shard asks its peers for their collections, and a shard's header always outranks the node's own setting.

**Cost.** `atmirror.Start` on a waiting node returns only when the restore has ended.

**Test.** `TestNodesThatWaitForARestoreAreHeldToItsScopeAndCollections` and `TestANodeThatJoinsIsHeldToTheMirrorsCollections` in `internal/engine`.
