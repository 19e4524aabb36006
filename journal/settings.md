# One record of settings

**Problem.** Collections, hidden hosts, the scope, lists of exclusions and drops each had their own way to reach all shards, in package `engine`. Collections were pushed with a number, and hosts were pulled. Each had its own calls and its own loop on the first shard's leader.

| Home of one record | For | Against |
|---|---|---|
| The membership group | Every node has the layout on its disk, so a start would need no survey. | Backups and salvages hold only shards, so a restore would need a second protocol to rebuild the record from them. Orders would stop while that group has no leader, and be lost with it. The layout is sent whole, and 30,000 hosts can be hidden. |
| The first shard (kept) | It was the authority already, so no data is migrated. | A start still asks its peers, since that shard may have no leader until the node serves. |

Only the second was built. The cluster version went into the layout, since it is about nodes and must be known before any shard runs.

Now one call orders, one tells a shard to pull, and one loop repeats that for the shards that missed it. A list of exclusions is in the record by its digest. A start asks one question about both scope and collections.
One exception remains: a backup can catch a change of collections in a later shard and not in the first, so a new leader of the first adopts the highest order once.

Drops stayed where they were. They are no setting: each shard drops only what it had at its own position, in two phases, and nothing remains to converge on.
