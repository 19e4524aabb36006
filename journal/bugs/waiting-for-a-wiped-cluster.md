# An empty node waited for ever for a cluster that had been wiped

**Found by** the `procedures` drill (K119), and shown again by an independent, model-run test of membership. One old node called the empty ones before it stopped, and the restore never began.

**Cause.** Such a call keeps a wiped founder from making a second cluster, and it held for good.

**Fix.** It lapses once nobody has called for 30 s, and the caller's address refuses connections or has an empty node. An address that is only silent may be cut off, so the node waits on, and its log says what to do.

**Cost.** If all the nodes in `--join` are wiped, and all other members are then stopped for 30 s, the wiped ones found a cluster. They always did if they started after that stop.

**Test.** `calledByAClusterThatEnds`, in `virtual.TestRecoveryWithAnOldCopy`.
