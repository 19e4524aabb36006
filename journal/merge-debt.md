# Putting merges off in a burst

**Problem.** `burst/wide` must time 75% of its commits, and a commit counts only once its repo is loaded. A profile at a quarter of the size had shown merges of app rows taking more CPU in a burst than loading.
At full size the fullest shard did sit at the limit of 112 layers through the bursts, and backfill waited for a strained replica in 7 of 9 samples.

**The trial.** Merges were put off whenever the pacer had cut its share in the last 5 s, and backfill did not wait for them. The debt was bounded by 512 layers in a shard, two minutes, and a fifth of the time in the long run.
It is commit cac84299.

Three nodes of 8 cores, three alternating runs with new seeds. Each was cut off at 81 s, just after its traffic, so none had its final check. None broke a promise until then.

| | Unchanged | With the debt |
|---|---|---|
| Records/s under traffic | 423,000; 426,000; 449,000 | 483,000; 467,000; 524,000 |
| Commits timed | 55%; 54%; 56% | 57%; 61%; 65% |
| p99 lag, s | 0.48; 0.10; 0.21 | 0.09; 0.16; 0.17 |
| The same with a node killed | 0.23; 0.55; 0.22 | 0.19; 0.70; 0.46 |
| Most layers in a shard, in five samples | 118; 108; 112 | 269; 510; 470 |
| Slowest of five searches, ms | 67; 85; 51 | 81; 422; 222 |

**It lost.** The median gain is 14%, and part of that is work left for after the run. Searches were up to five times slower, just when the app has most users. And the scenario still fails.

## What it showed

- **Each node kept its own debt, and that is wrong.** Once any node stops putting merges off, it is far over the limit, and every shard with a replica there waits for it. Backfill waited for a strained replica in all 9 samples. A second try should pay the debt back without that strain.
- **The scenario is lost early.** In the best run the share of commits whose repo was loaded went 7, 29, 47, 60, 68, 75, 80 and 82% by tens of seconds. The first burst begins at 30 s, and until about then no shard is at its limit of layers. No policy for merges in the bursts can make that up. It takes cheaper loads, or a better order of them.
- **Pausing only a crowded shard** was not built. Repos are spread by hash, so we expect the shards to fill together, but did not measure that.

[cheaper-loads.md](cheaper-loads.md) has what came next.
