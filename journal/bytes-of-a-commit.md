# What a live commit writes

**Problem.** The kernel counted 17 to 20 KB written for a commit, and the store's own share is 2.6 KB a replica. A trial said that a new format would cut a replica's CPU from 40 µs to 10.

## Half of the bytes were never written

One node of three, at 3,000 commits/s for 18 s, under `strace`:

| | MB | Bytes a commit |
|---|---|---|
| The Raft log, in 2,504 syncs | 77 | 1,430 |
| Tables and blob files | 75 | 1,390 |
| The index | 5 | 80 |
| `write_bytes` in `/proc/PID/io` | **618** | 11,400 |

The log uses its segments again. One that a load has filled a megabyte at a time lies in the page cache in folios of that size, and Linux charges a process a whole folio whenever it dirties one. Each sync cleans it again.
The file system sends only the dirty blocks. Appending 30 KB and syncing, 1,000 times, three times each:

| The file | Charged for each | Read | CPU, µs |
|---|---|---|---|
| As a load has left it | 1,078 KB | 0 | 36 to 48 |
| After `POSIX_FADV_DONTNEED` | 34 KB | 4 KB | 51 to 55 |
| The same, with writes padded to a page | 39 KB | 0 | 37 to 43 |

On a quiet machine at 15,000 commits/s, three nodes were charged 18.5 to 20.3 KB a commit, and **the disk got 9.2 to 10.8**. That is about what the system calls add up to.

**Chosen:** `cost.sh` counts the disk's sectors. Dropping the cache would only mend a counter, and puts a read before each sync unless the log pads its writes. Earlier figures of bytes under traffic are too high in this way.

**Wrong guess:** that the page which each sync writes again was the cause. It is 4 KB in 30.

## What an entry holds

From 19,579 commits in 5,126 entries:

| Row | For a commit | Bytes |
|---|---|---|
| The change | 1 | 391 |
| The repo's state | 0.98 | 346 |
| The record | 1.02 | 316 |
| App rows: a bundle, and later a stage | 0.28 | 319 |
| The header | 0.26 | 90 |

## The options

Of 420 µs for a commit on three replicas, the memtable's searches take 30, the rest of applying 12, and flushes and compactions 36.

| Option | Gain | Built |
|---|---|---|
| **An entry's changes lie side by side** | **About 7 µs**: searches fell from 30 to 22, in six windows each of [one trial](convoys.md) | Yes, in 30 lines and with no new format |
| Sorting the whole entry | None more. Pebble keeps its place in the skip list only for a key that comes right after the last. | No |
| Huge pages for the memtable, by `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | Searches fell from 36 to 28 µs, in one profile | No. Pebble calls `calloc`, so only the environment can ask for them. Earlier trials missed this in the noise of the total. |
| The change log in files | By the trial a quarter of the 78 µs, of which the first row has 7 already. 27% of the bytes. | No |
| Record rows point into it | By the trial 4 to 5 µs a replica, and 22% of an entry | No |
| Rows wait unsorted | By the trial 12 to 18 µs a replica, less 4 on the leader: about 9% | No |

The last three rows are the earlier trial's, which neither read nor trimmed. The files of packs and stages could hold changes, but each would keep a row with its ref, and the row is what costs.
Without those rows, erasure, a repo's links backwards, snapshots and backups each need a second path, for about 3%. A record that points into the log must be copied out before each trim, so a quiet repo's is written twice after all.
Unsorted rows pay most, but every read of a state or a record would have to consult them, on every replica. At 10 KB a commit a burst writes 50 MB/s on each node, so bytes do not force any of this.

Nothing new is stored. An entry has the same rows in another order, and one with a range deletion is left as it is.
