# A repair asks for what is new first

**Problem.** The repos that lose commits are the busy ones, and busy repos are large. Fetching 7 MB to learn
of one lost like spends the host's bandwidth, and keeps the repo's later commits waiting meanwhile.

`getRepo?since=` sends only the blocks written after a revision. It is of no use without the earlier tree,
and we store no tree nodes.

| Option | |
|---|---|
| Always the whole export | Simplest, and still the fallback. It is the only way in the commit tagged `baseline`. |
| Walk the partial tree, and take each unchanged subtree from our records by key range | Not built. A subtree's range does not say which of our keys it holds once a neighbour is deleted, so it needs our nodes anyway. |
| `since=`, then pour our own export into the same set of blocks (kept) | Twenty lines: the export writer and reader both existed, and the result is verified like any other. |

One node with Larkfeed on an 8-core virtual machine, 200 repos of about 20,000 records, 2,000 commits/s, a
commit dropped four times a second, hosts with 10 MB/s and 30 ms. Three alternating runs, checker `ok` in all.
Times include the 0.5 s in which a late commit may still close the gap.

| | Median repair, s | Slowest, s | CPU, µs a commit |
|---|---|---|---|
| Whole export | 1.35 / 1.28 / 1.23 | 3.5 / 4.2 / 2.5 | 1,001 / 863 / 905 |
| `since=` first | 0.71 / 0.67 / 0.69 | 1.2 / 0.8 / 0.9 | 1,023 / 688 / 937 |

It saves time and the host's bandwidth, and no CPU: rebuilding our tree costs about what hashing the host's did.
A reply that cannot be completed costs a second request, which is why repos under 500 records are fetched whole.

The `resync-race` scenarios exist to keep a repair running for 40 s, and this would have emptied them. Their
host now ignores `since` for that export, as some real ones do.
