# Packs or rows, and folding one into the other

`BenchmarkLayouts` in `internal/store`: 200 simulated repos, compacted, warm cache, two cores of a shared and busy machine. Reads have three runs; sizes and
folding costs are from one.

| Layout | Disk B/record | One record, µs | Whole repo with its root, µs/record |
|---|---|---|---|
| Packs | 77.7 | 49, 53, 56 | 0.81-0.90 |
| Rows | 132.3 | 6.0, 6.0, 6.1 | 0.83-1.01 |
| Rows folded every 512 | 78.2 | 71, 71, 93 | 0.91-1.04 |

We expected rows to be close, since a prototype had them at 90 B. Here they are 70% larger: a row repeats its path, gets only Pebble's block
compression, and keeps its CIDs and DIDs as text. At 3,000 commits a second the difference is 14 GB a day on each replica, by arithmetic.
Rows are eight times faster to read singly, but only updates and deletes (4% of ops) need that. Scans are equal, which we did not expect either.
So we fold. It costs 12.8 µs and 162 B of log a record, against about 130 µs for checking the commit. Splitting packs again and again was feared to fragment them;
it cost 0.5 B. The benchmark has only creates; each scattered delete adds one pack to rewrite.
All three layouts are still in the benchmark. In the commit tagged `baseline` a node never folds, so its commits stay rows.

## Beside the queue

The first plan ran a fold on the repo's queue: wait for its writes to apply, fold, and make the next commit wait again. That is two log rounds
for the busiest repos, several times a second, so it was never built. A fold changes no record, which allows better. The packs are made beside the queue while the queue notes
the paths that it writes; the fold then deletes only the other rows. Whatever value went into the pack for a rewritten path, its row still lies on top.

Two traps. A pending delete of a row used to mean "no such record", which after a fold would have made the next update look like damage. And a large
change reads packs and rows through two iterators opened at different moments, so freezing a repo calls its fold off.

## Packs with few rows

In a live profile folding was 5.7% of a commit. By arithmetic, 512 ops on a repo of 8,000 records touch the ends of four or five collections and, through deletes, some 17 other packs,
each rewritten for one row. A busy repo's fold now passes over a pack with fewer than 16 rows, and the share fell to 2.1%. The scrub still folds everything.

The rows that are left must not count towards the next fold: a repo left with 500 would be folded again after 12 more. So the count keeps at most 16 of them, which is enough for the scrub.
Each fold reads them again, so a large repo folds less often, at every 64th of its size.

Each fold also rewrites the last pack of every collection, and steps over the tombstones of the folds before it. So a busy repo now waits for 2,048 rows, which [more than halved the cost](commit-cpu.md#a-second-pass-fewer-larger-steps).
Its rows take at most 110 KB more than packs would, by arithmetic, until the next fold or the scrub.
