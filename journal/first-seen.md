# When a record was first seen, and what a rebuild costs

Apps could order records only by their authors' clocks, so a like dated next year led the notifications for a year. An app that saved `Change.Time` lost it with its next version.
And a user's rebuild of one app of three was at 47% after 72 s, where the first load of all three had taken 60.

## One time for the life of a path

An app keys an index entry by the time, so the delete must bring exactly the time that the create brought. That rule decided most of the rest.

| Option | For | Against |
|---|---|---|
| **One time, set by the commit that creates the path** | One field. Nothing can change it, so the rule holds by construction. An edit does not bump a notification. | It says nothing of when the present content came. |
| A time for each version, and the old one beside it | Dates an edit | Two fields and 7 more bytes in the log. The first time is lost at the first edit. |
| Date what a repair finds, too | A record from a gap would have a time | A repair cannot be told from a migration of a million old records, nor from an added collection. Those would cost bytes, and lead every list. |
| The frame's arrival, for a commit from the inbox | Nearer to the truth | It lands in the past of a reader who has marked everything as read, and needs a new row in the inbox. |

So `FirstSeen` is the `Change.Time` of the creating commit, in microseconds. Milliseconds would save about a byte, but the feed and TIDs count microseconds.

The leader dates the creates. Every other writer copies the time from the record that is held at the path: `findOld` for commits, `diff` for repairs, and `Pack` for any new copy. `Pack` does it for all its callers, so a new one cannot forget.

## Bytes

The time is a prefix of the stored form, so rows, folds, snapshots and backups carry it unaware. In a pack it is one more kind of hole, kept as a distance from the record's key.

| | Loaded | Live |
|---|---|---|
| Pack, `BenchmarkPacks` and `BenchmarkLivePacks` | 83.94 B, as before | 87.09 B |
| Row, until it is folded | | 8 B more |
| Op in the change log | | 7 B more |
| Repo's state | | About 5 B more |

The CPU of a live commit was not measured apart. The floor for a delay of up to a second, in microseconds, is 2.5 B.

## What happens to it

| Event | Effect |
|---|---|
| Hiding | None. A withdrawal and the return have the times. |
| Erasure, purge | It goes with the record. An account that returns is loaded, and has none. |
| Backup, recovery, rebuild of a replica | It is in the rows. Commits that are replayed after a restore get new times, and the consumers that had the old ones are replaced or stopped anyway. |
| Upgrade | Nothing is dated below version 7. An older `atmirror export` does not ask for times, and gets items without them. A new field in the request would have been refused by older nodes, so it asks in the URL. |
| Partial mirror | A record that is kept as a CID alone has none, so one that is dropped and fetched again has none. |
| Damage | Below |

## Damage is the hard case

Until now a mend was invisible: the host has the records, and the root proves them. No host has the times, and no root covers them.

| Option | Outcome |
|---|---|
| Say nothing | A later delete has no time, and the app keeps its entry for ever. |
| Count every mend as a loss | Each would rebuild the shard's apps and stop consumers, also for a repo with no time at all. |
| Times in rows of their own | It makes the loss rarer, not impossible, and costs a second read. |
| **A sum of the times in the repo's state** | A mend takes what it can read, even past a failed checksum, and the sum says whether that was all. |

If it was not, the shard builds its apps again, and feed consumers get a `replace` or lapse. That also hits those who never look at the time. It takes damage on every replica, so in practice a single node.
The scrub checks the sum too, so every test that scrubs now checks this bookkeeping.

Not built: taking lost times from the change log, which has the last 72 hours.

## Wrong guesses

- **`Change.Time` was not fine enough.** It came from `Wall.Agreed`, which follows the servers' `Date` headers. Those have whole seconds, so a right clock was put back by up to a second, and by another amount after each reply. The first test of the outlets found a time from before its traffic. `Wall.Fine` now passes over a skew under 2 s.
- A mend first failed if the damaged copy could not be read through for its times. An unreadable table block then kept the repo damaged for good.

## The rebuild

Three nodes and the simulator shared four cores of a busy machine, with 200 commits a second. Times run from a restart with the new version, and include about 1 s and 2 s of CPU for the start.

The user's three apps, 2.2M records, and a new version of the one that keeps daily figures:

| | First load | Rebuild | Its CPU |
|---|---|---|---|
| d3119853, two runs | 23 and 26 s | 32 and 23 s | 120 and 86 s |
| Just before the cure | 23 s | 26 s | 98 s |
| Just after it | 23 s | 12.5 s | 47 s |
| With that day's other work, two runs | 21 and 23 s | 11 and 10 s | 42 and 35 s |

The guess was that reading every record is the cost. It was `Batch.Get`: 35% of all CPU, and four fifths of the app's. A first load knows that the repo has no private keys. A rebuild searched every layer for each absent key.
A version whose ID is above the repo's last has no rows there, so it now gets the same shortcut. What is left is mostly merging the rows that the app writes.

An app that indexes posts, 5.3M records:

| `Collections` | Rebuild | Its CPU |
|---|---|---|
| None, two runs | 7.9 and 6.6 s | 24 and 21 s |
| Posts, two runs | 3.3 and 3.9 s | 9 and 12 s |
| Profiles | 2.7 s | 7 s |

With 26 records a repo the list gained little (19 against 17 s of CPU): each repo costs its seeks and a write of its state.

Larkfeed counts every collection and the backlinks read all, so neither has a list.

### What a list costs

- **Such a build cannot check the root,** which needs every record. Checksums still cover what it reads, but not a missing or outdated row. So the version is marked, and a mend of damage that passed every checksum builds it again. Below version 7 the mark cannot be stored, and builds read all.
- **A change without an op is still handed over,** so that `Since` stays the last revision that the app saw, and it hears of handles.
- **Another list with the same version builds the app again.** Keeping the stored list would leave the user waiting for records that never come. Storing only the widest would leave a gap whenever an old node led during a rollout.
  The exception is a first list, which is the commonest change and harms nothing. A `Previous` keeps its stored list, since it is not to be built again.

## Left out

ClickHouse's tables have no such column. Its `changes` feeds users' materialized views, and its layout has no way to migrate yet.
