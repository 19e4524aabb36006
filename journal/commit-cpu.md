# The CPU of a commit, apart from its signature

A commit through `/channel` cost 236 to 250 µs against a target of 200. The signature is 115 to 135 µs of that and [no library does better](signatures.md),
so the rest had to give. The same build varies by a quarter from hour to hour on a virtual machine, so changes were judged by their share of a profile.

| Cost | Share before | After | Change |
|---|---|---|---|
| Folding | 5.7% | 2.1% | [Leave packs with few rows](folding.md#packs-with-few-rows) |
| Finding old records | 3.7% | 3.3%, then none | Decode one record of a pack; then read it only for an app that uses it |
| Parsing the key | 3.6% | 0.7% | A cache of 16,384 keys. A key that is not in it costs as before. |
| Growing stacks | 2.7% | 0.7% | One 12 KB frame at the goroutine's start |
| Reading the repo's state | 1.4%; 4.1% with 5,000 active repos | only when not cached | Each shard keeps the last 256 states |
| Finding that a log has no more | about half of 1.9% | none | The end is remembered until the shard changes |

**Wrong guess.** Decoding one record and not the whole pack should have halved the cost of an old record. Most of it was Pebble: a miss among the rows, then a seek through every
level. What paid was seeing that Tap's protocol never shows the old record. A mirror with no such app loses a chance check of its copy, which the scrub makes anyway.

**Not built.**
- A pool of warm goroutines. Frames come in rounds of some 300, so it would hold that many cold stacks, where new goroutines reuse the last one's.
- One state write for all of a repo's commits in an entry. It would help only when a few hundred repos make all the traffic, as in the benchmark. It was built later, below.
- Hashing one key of each tree node and not all, for 1.5%. It seems sound while the held tree is legal, but it would rest the proof on a longer argument.

Three alternating runs on a quiet machine at 30,000 commits/s, with the first four rows but for dropping the read: 236, 250 and 244 µs before; 230, 224 and 212 after.

## A second pass: fewer, larger steps

Four runs had 197 to 223 µs. The aim was 15% off, so that a slow day would meet the target too. **We got about 8%, and it does not.**

The signature's work is fixed, so it served as the clock: costs below are in µs for each 110 µs of signature, from `perf` over 3 to 4 s at 30,000 to 37,000 commits/s.
Settings were switched inside one running node where that was possible. Even so, totals for one setting differ by up to 25, as neighbours slow memory more than arithmetic.

| Cost | Before | After | Change |
|---|---|---|---|
| Entries: closing, Raft, applying, and reading the feed's log | 23 | 18 to 20 | An entry writes each repo's last state once (8bc720a) |
| The same | 18 to 20 | 8 to 10 | Entries of live commits stay open up to 100 ms on a busy node (2390cc8) |
| Folding, once under way | 5 to 8 | 2 to 3 | Every 2,048 rows and not 512 (c25c0c7) |
| Finding the parsed key | 1.5 | 0.25 | Slots in place of an LRU, whose lock every core wanted (2046ccf) |

By that difference an entry costs about 130 µs whatever it holds, and 64 shards close 3,200 a second. Longer entries were known to pay, but were used only once frames had queued for 250 ms, which is after the
harm. The spacing now follows the rate of commits for each core. Measuring the time spent in checks would suit any machine, but it would also stretch entries whenever another process took the cores.
Anything else in an entry, or anyone waiting for it, brings back the 20 ms, so that backfill's many small waits do not grow. The pacer is not told of lag that we chose.

Two of these flatter the benchmark, whose traffic goes to 200 repos. One state for each entry saves nothing for a repo that commits once; it was kept because it also made `save` simpler.
And a run of 30 s now ends with more rows unfolded, which by arithmetic hides under 1 µs.

Whole runs at 35,000 commits/s, alternating with 6b42b4f on seeds 3201 to 3203: 236, 238 and 209 µs before; 218, 193 and 220 after. So one pair of three went the wrong way,
and the ranges overlap. The profiles' totals went from 210 (one, at 30,000/s) to 187 to 201 (nine, at 35,000 and 37,000/s). The highest rate and Tap were not run again.

| Tried and dropped | Result |
|---|---|
| Convoys: eight frames share a turn and a goroutine on the way to their repos (13599ae) | 179 to 194 against 187 to 195, four windows each. It needs the repo's key in memory, and adds a stage to the stream's path. |
| Taking frames every 20 ms and not 10 | About 1.5 less. At 30 ms every frame counts as late and takes a turn, which costs 3 to 6. |
| 400 MB of garbage between collections and not 192 | About 1.5 less, for 200 MB. With 32 MB, which might have stayed in the cache, it was 17 more. |
| Huge pages for the heap and the memtables | Within the noise |
| No checks ahead of the repo's queue | Within the noise |

**Wrong guess.** We expected allocation to be the prize: a commit made about 75 objects and 17 KB. Allocating and collecting are 12 µs, but a third of the bytes are the frame, and no other site
is worth 1 µs. None was changed.

**What is left**, of about 190: the signature 110, the proof and the commit's own block 23 (half of it SHA-256), the apps and the writes 10, goroutines and turns 10, Tap's channel 9,
taking in frames 12, entries 7, folding and compaction 6, and the collector 4. The library is called with a parsed key and a finished digest, and has no cheaper entry point. Its two inversions
are 7% of a commit and could be shared among signatures, but only by writing ECDSA ourselves. A steady 200 µs on these machines needs `libsecp256k1`.

Backfill was profiled again (seed 3105: 1.48M records/s, 4.5 µs each) and left alone: zstd is 19%, SHA-256 9%, and finding blocks 11%.

## Other interfaces

The replay benchmark spent 2.3 s of its client's one core searching messages for their cursors. With that gone it took 8.4 s for about 4.6M records on a shared machine,
against 7.8 and 10.6 before, so the client was not the limit. The node used under 3 cores; we suspect the disk and the one repo of a million records, and did not isolate them.
`getRepo` of that repo is 2.3 s of one core, a third of it hashing. A three-word search spreads 130 ms of point reads over 64 shards. None was changed.

## With libsecp256k1, the change log and layers

The aims became 120 µs and eight times Tap's rate. **A commit takes 134 to 147 µs, and the rate is 6 to 7.7 times Tap's, so both are missed.**

This profile is of five busy cores of a small machine, at 28,000 commits/s to 400 repos. The roofline is arithmetic: what the step would cost with its data in the cache and no hand-offs.

| Step | µs | Roofline |
|---|---|---|
| The signature | 55 | 53 |
| The proof and the commit's block, of which SHA-256 is 9 | 23 | 18 |
| Taking in the frame, and giving it to its repo | 9 | 3 |
| Old records, which the change log now needs for every update and delete | 7 | 3 |
| The change, its log row and its state | 15 | 4 |
| Raft, the memtable, flushes and compactions | 13 | 5 |
| The log's tail, rendering, sending and acks | 13 | 5 |
| Goroutines and turns | 8 | 1 |
| The collector | 4 | 1 |
| The rest | 7 | |
| All | 154 | 93 |

So 120 is possible, but only by halving each of seven steps, in none of which any function of ours takes 4 µs. Most of the excess is cache misses: a commit makes 80 objects and 16 KB, and four or five
goroutines touch them. With busy neighbours the signature stayed at 42 to 46 µs while the rest went from 100 to between 140 and 175.

| Tried | Result |
|---|---|
| A shard's queues share goroutines (`syncx.Runner`) | Nothing that shows here: 2.92 times the signature before, 2.86 after. Near saturation most commits wait for a turn, and each wait needs a goroutine. It was kept for listings, whose rows never wait. |
| No allocation in the calls to the library, and smaller first buffers | About 1.5 KB less for a commit. Not timed apart. |
| Huge pages for Pebble, by glibc's tunable | Within the noise again, in three pairs of loads |

**Overload costs more than its size.** At 54,000 commits/s one run took 170 µs each, and another fell behind altogether. With a few hundred repos nearly every frame joins a busy queue and counts only for its size,
so up to 2 GB wait on the heap. In one such profile page faults took 42 µs a commit and marking 19. Counting those frames in full would end that, but then one repo that works off its inbox holds up its shard. It was not changed.
Traffic over many repos should not meet this, since a shard then has about 64 frames in hand.

## One repo with a long backlog

Commits of 40 ops crawled under the race detector. Each old record and each of the app's reads searched all of the repo's unapplied writes (41% of its queue's time), and each of the app's reads opened the shard's list of layers (19%).
The writes are now indexed when first searched, so a repo that never looks back pays nothing. A commit opens the layers once. A large change still opens them for each read, or it would hold memtables for minutes.

`BenchmarkBacklog`, in µs a commit, one run each on six busy cores:

| Commits | 80 records: before | After | 8,000 records: before | After |
|---|---|---|---|---|
| 500 | 1,263 | 401 | 1,819 | 736 |
| 2,000 | 992 | 345 | 2,564 | 839 |
| 8,000 | not run | 276 | not run | 1,119 |

The last column still rises by half over sixteen times the job. What is left there is seeks in the store, which has more in it by then; that was not isolated.
