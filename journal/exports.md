# Exports in any order, in bounded memory

Hosts send blocks by revision, so no block can be used until all have arrived, and a 2 GB export has 7.6M of them. The
budget was 250 MB of heap for that, and over 1M records/s a core for small ones. Figures are from a shared, busy machine.

## The index

A Go map from CID to offset needs at least 44 bytes a block, 330 MB, so it was never built. Ours keeps 8 bytes a slot: 29 bits of
a keyed hash, an address, and one mark. The CID lies beside the block and is compared there. The table is made of pooled
16 KB pages that pass from the old table to the new as it doubles, so growth needs no second copy.

Result: 139 MB of heap for 2,040 MB, in 15 s when nearly in order and 31 s when wholly shuffled. In the shuffled case system calls are
59% of the profile. Mapping the file would avoid them, but its pages would count as the process's memory. A cold page cache is unmeasured.

The mark says "everything under this node is here". With it, trying each successive root of a torn export rechecks only changed paths.

## Hash on arrival

The first plan hashed blocks during the walk, which skips dead blocks and keeps the download cheap. But a set is filled from several sources,
one of them the unsigned `blocks` of stream messages. A false block under a true CID would shadow the real one, and presence would no longer mean
completeness. Hashing on arrival runs at 2.5-2.8M records/s, about 0.9 GB/s, which is faster than hosts send.

## Prefetching lost

At 40,000 records (14 MB) the rate falls from about 1.5M to 0.9M records/s, and a third of the profile is cache misses in the index and on block
headers. Commit 3bcf320 touched all of a node's blocks before visiting them. Six alternating runs, shuffled: 0.78-1.08M records/s with it,
0.74-1.03M without. That did not pay for a fourth method on the visitor, so it was removed.

A wider batch did pay. A node has four entries on average, too few for their waits to overlap. The walk now gathers 32 entries, touches their slots and then their records, and
only then yields them. In a whole node's backfill, finding and first touching records went from 11.5% of the profile to 7.6% (one run each).

## Small inputs that unfold

- A subtree linked many times needs no special case. Keys must rise and every subtree holds one, so the second link fails.
- One record at many paths is legal, and real. A megabyte under 8,000 paths is an export of under 2 MB that stands for 8 GB. So walks and proofs count what they
  yield, and stop at a stated limit.
