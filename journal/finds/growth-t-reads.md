# Counts, rankings, batches, search and first-seen times

An independent, model-run test of 0e0207d9, on real processes. It used Larkfeed, `examples/appview`, and an app on the public API.
The truth was the simulator's exports, read by a parser of the test's own. The engine gave no wrong answer.

## 1. An app's reads walk another app's rows (fixed)

- **Promise:** a read's work depends on the app's own rows. The index's design assumed that shards' IDs for an app nearly always agree.
- **Trigger:** five nodes run two apps. Change the small one's `Collections`, with the same `Version`, one node at a time. Then raise the large one's `Version`. 2 of 2 runs with traffic and kills, and not in one without them.
- **Got:** `Counters` of an app with two counters gave an empty first page from then on, and its cursor was a key of the other app. `Sum`, `Count` and `Best` stayed right. A caller who follows the cursor should too, but pays for all the other app's counters.
- **Cause:** each shard numbers its own apps, and builds one again whenever a leader with another list takes over. So the next version gets, in one shard, the ID that the small app has in another. The index's runs were keyed by the ID alone, and `walk.counts` turned the foreign rows into zeros. By reading, consumers and failed builds shift the IDs too.
- **Fix:** a key in the index now has a hash of its app's name and version ([node-index.md](../node-index.md)). One more run of the trigger gave both counters on all five nodes. Reading a contested ID from the shards' layers was rejected: it would take the index from the large app as well.

## 2. Dear reads kept their turns, and others timed out (fixed)

One node with 717,000 records had four cores of a busy machine, 200 commits a second, and 100 clients for 6 s. Each figure is from one run.

| Flood | Admitted, and then past the 15 s deadline | The slowest one-key `Sum` beside it | After the fix |
|---|---|---|---|
| `Count` of 120 ranges with 64 lists | 59 of 78 | 8.6 s | None, 0.7 s |
| `Count` of 1,000 ranges | None | 7.0 s | None, 1.4 s |
| `ScanEach` of 10,000 prefixes with `Without` | 7 of 7 | 6.3 s | None, 0.6 s |

A count's three seconds began only with its turn, and it kept that turn once the clients' memory was not ample. It now stops there.
A scan of many lists never gave way, and could pass over 32 entries for each list and shard. It now gives way, and after three seconds each list stops at the first entry that it leaves out.
That alone left the `Sum` at 5.8 s, since memory is not ample under this flood. So the unused part of the room that its client has reserved now pays for the wait. The scans themselves still took up to 10.5 s, seven at a time.
To hurry whenever it cannot give way was not tried: it would cut timelines to a few entries under any overload.

Commits had a p99 lag of at most 0.25 s in all ten kinds of flood, but for 2.5 s once under `Best`, which two more runs did not repeat (25 ms). The node's memory peaked at 1.75 GB before the fixes, with 1 GiB for clients, and at 0.86 GB in the floods that were run again.

## 3. What people paste was misread (fixed)

- `from:` failed on a handle with direction marks around it. A mark before `-word` or `from:` turned those into plain words, and the page did not open such a handle's account.
- `coffee –the`, with an en dash or a Unicode hyphen, gave the posts that have `the`.
- A bad date was refused with "takes no minus".

Left as they are: `ｃｏｆｆｅｅ` does not find `coffee`, `＃art` is the word and not the hashtag, `ISPANAK` does not find `ıspanak` (by reading), and `OR` is a word.

## What held

- **One, three and five nodes,** with kills, a pause, hidings, an erasure, takedowns, repairs and a rolling change of `Collections`. No count or ranking showed half of a commit, during the first load either.
- Afterwards, 60 random ranges with `With`, `Without`, ties and negative counters equalled the truth, whole and in pieces. So did `ScanEach` and `RecordLists` with bad, repeated and hidden accounts. All that held again in a new version, and on one node restored from the backups of one and of three.
- First-seen times agreed between an app's index and the records through resyncs, a new version and a restore. They also agreed between a live consumer, a later one's snapshots and the export.
- `appview`'s timelines and notifications of 40 accounts, paged across three nodes.
- Four nodes of 886c3343 were upgraded one by one. Eleven queries had the true pages, hits and top posts before, during and after, but for `lang:` alone, which waits for version 5 as documented. The switch now has a test.
- Some 60 odd queries, 1,200 damaged cursors, and the page in Chromium at 1,280 and 360 pixels.

Not tried: items too large for a batch, `appview`'s threads with replies, the feed's history by time, floods on several nodes, and cold disks. Labels were tried only within one process.
