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
- One state write for all of a repo's commits in an entry. It would help only when a few hundred repos make all the traffic, as in the benchmark.
- Hashing one key of each tree node and not all, for 1.5%. It seems sound while the held tree is legal, but it would rest the proof on a longer argument.

Three alternating runs on a quiet machine at 30,000 commits/s, with the first four rows but for dropping the read: 236, 250 and 244 µs before; 230, 224 and 212 after.

## Other interfaces

The replay benchmark spent 2.3 s of its client's one core searching messages for their cursors. With that gone it took 8.4 s for about 4.6M records on a shared machine,
against 7.8 and 10.6 before, so the client was not the limit. The node used under 3 cores; we suspect the disk and the one repo of a million records, and did not isolate them.
`getRepo` of that repo is 2.3 s of one core, a third of it hashing. A three-word search spreads 130 ms of point reads over 64 shards. None was changed.
