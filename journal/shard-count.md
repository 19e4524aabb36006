# Sixty-four shards

**Problem.** The count is fixed when a cluster is made. Each shard closes a log entry every 20 ms, so more
shards mean more, smaller entries, and each sum asks them all. Fewer mean larger snapshots and a coarser balance.

One node without an app and the simulator on one 8-core virtual machine, 15,000 commits/s for 30 s, alternating, checker `ok` in all:

| Shards | CPU, µs a commit | p99 in the worst 10 s, ms |
|---|---|---|
| 16 | 292 / 222 / 279 | 135 / 41 / 71 |
| 64 | 280 / 281 / 280 | 55 / 77 / 58 |
| 256 | 323 / 323 / 340 | 344 / 106 / 160 |

256 costs about 17% more CPU and doubles the lag; 16 and 64 cannot be told apart. A shortened `burst` on three
nodes gave p99 of 0.36, 0.37 and 3.8 s with 16 shards and 2.7, 1.4 and 1.9 s with 64, but that machine lost up to
22% of its CPU to its neighbours, and in each run the lag followed the simulator's own lateness (0.27 to 3.6 s). It says nothing.

64 stays: at full size a shard is then 90 GB and not 360, and twelve nodes still balance. Use 256 past sixteen nodes.
The losers need no commit of their own; they are `--shards`.

**64 nodes.** With 256 shards and Larkfeed, all on one 8-core machine with the simulator and two feed consumers (one run):
4.3 to 4.9 cores idle, and 6.5 to 7.1 at 1,000 commits/s with a p99 of 0.40 s. The checker passed. The machine was
nearly full, so that is the cost of coordination and not a rate. A second run, with a later build, is the one in
[earlier-figures.md](earlier-figures.md#coordination): 4.8 to 5.0 cores idle, and 6.9 to 7.2 with a p99 of 0.45 s. Neither was repeated.
