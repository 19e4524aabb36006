# A flipped byte in a blob file crashed the node at every start

**Found by** the independent test of disks.

**How it showed.** `panic: unknown metadata type: <nil>` once a fifth of the blobs was garbage, and again within 0.2 s of each start.

**Cause.** Pebble 2.1.7's rewriting of blob files reports a bad checksum without saying of which file, and its own reporter panics at that.

**Fix.** The store reads a blob file through, checking each block, at the moment that Pebble creates the rewrite's output. On damage that
creation fails, which Pebble survives, and the damage is reported. Rewrites then rest for a minute, because Pebble would pick the same file at once.
Every other read of a blob file is checked likewise, so a compaction or a snapshot that meets damage now reports it.

**Wrong guesses.**
- Checking each read and returning an error that Pebble does not recognise. The test then met a second panic, "Release called on a BufferPool with in-use
  buffers": the rewrite survives no error at all once it has read a block.
- Turning the rewriting off, as the review proposed. Garbage would wait up to three weeks, so adding a node would free no space.
- Beginning the eraser's pass when there is much garbage. Blob files mix shards, so a pass needs room for a second copy just when room is short.

**Cost.** A rewrite reads its file twice, and each block read from a blob file has its CRC computed twice. A file with a dead damaged block holds up the rewriting of
others until the next pass. A byte that flips between the check and the rewrite can still crash the node once; the next start finds it.

**Test.** `store.TestABlobFileIsRewrittenUnlessItIsDamaged`, which panicked.
