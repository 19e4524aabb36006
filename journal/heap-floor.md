# A floor under the heap

A node's caches are outside Go's heap, so its live heap is small, while every frame passes through it.
With Go's defaults it collected eight times a second at only 6,000 commits a second.

A higher `GOGC` multiplies the heap when it is large too, as during a 2 GB fetch, and `GOMEMLIMIT` needs
to know the machine. So the programs hold 256 MB that is never touched, which adds a fixed allowance
and nothing else. Embedders that call `atmirror.Start` themselves are left alone.

One Larkfeed node, `GOMAXPROCS=8`, 6,000 commits a second for 7 s, three alternating runs on a shared machine:

| | Collections | CPU a commit, µs | Resident, MB |
|---|---|---|---|
| With the floor | 3, 3, 3 | 261, 269, 253 | 562, 600, 608 |
| `GOGC=100`, which turns it off | 56, 58, 57 | 303, 277, 268 | 232, 234, 243 |

That is 3 to 14% of the CPU for about 350 MB, less than we had guessed. In a backfill the difference
was within the noise: 8.6-10.1 µs a record with it, and 9.6-11.9 without.

The untouched memory has since given way to a percentage that is set after each collection: see [memory](memory.md).
