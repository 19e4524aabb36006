# A start waits for a compaction (traced, not fixed)

**Found by** the drill's step `clone`: the copy took over after 11 to 15 s, where the docs said 8 (K24).

**How it showed.** At a fifth of the load it took 13.4 and 13.8 s. It spent 4 s of that opening its data, as did each later start on that disk.

**Cause.** A goroutine dump shows it. Pebble's `Open` begins a compaction if one is due, and waits for it before it looks for obsolete files. The wait for the original is then over 9 s,
since it is made of whole greetings. `Close` waits for a running compaction too.

**Not fixed.** Pebble divides by the upper limit of compactions, so that cannot be zero meanwhile, and its scheduler cannot be wrapped. It would take a scheduler of our own.
No answer or promised time depends on it: a node counts as down until it is ready.

**A wrong guess.** We first blamed the [empty tables](deleted-replica-floods-the-flush.md). The delay was the same without them.
