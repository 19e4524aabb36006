# A salvaged mirror kept retired keys, and applied forgeries

**Found by** the independent test of the operator's tools.

**How it showed.** Keys were rotated while one node lagged. After `backup --salvage` and a restore, commits signed with the old keys applied in the shards that came from that node.

**Cause.** The directory's export was resumed from the first shard's cursor. In an ordinary backup that is the oldest, since it is copied first. A salvage takes each shard from a copy of another age, as does `trust-disk`.

**Fix.** Whoever begins to read the export asks every shard for its cursor, and starts from the earliest. A shard that does not answer is left out, and the reading begins again when it is back.

**Cost.** One call to each node whenever the reading moves.

**Test.** `TestAShardThatIsOlderThanTheFirstGetsTheEntriesThatItLacks` in `internal/engine`.
