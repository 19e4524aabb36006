# An acknowledged `collections set` was overturned after a restore

**Found by** the independent test of the operator's tools.

**How it showed.** Two orders fell between the first shard's copy and the last of one backup. An order in the first second after its restore succeeded, and the mirror ended with the backup's list.

**Cause.** The first shard numbered the order from its own header, which was two behind the others', and the highest number wins.

**Fix.** An order first reads every shard's number, and takes one above them all.

**Cost.** It fails, and changes nothing, while any shard has no majority. The command read every shard before, so only `SetCollections` and the HTTP route are affected.

**Test.** `engine.TestAnOrderOutranksThoseThatTheFirstShardLacks`.
