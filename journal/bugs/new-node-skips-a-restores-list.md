# A node that joined a restored mirror served the people on the restore's list

**Found by** the third independent test of the operator's tools.

**How it showed.** After `restore --exclusions` onto one node, two empty nodes joined. They answered for erased and hidden people for 1 to 8 s, until the first node had taken the list.

**Cause.** [The restore leaves its list](restore-ignores-its-list.md) in the directory of each node that it knows, and only those waited.

**Fix.** The layout says that a list is awaited, from the end of the restore until a node has taken it. A node without the file waits for that. Asking the first shard instead would make every later start depend on that shard.

**Cost.** If every node that was part of the restore is lost before its first start has ended, the restore must be repeated.

**Test.** `engine.TestANodeThatJoinsARestoredMirrorWaitsForItsList`.
