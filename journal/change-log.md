# One change log, and consumers as positions

## The problem

Each consumer was an app with a replicated log of its own. A new one had every record written again on every replica (230 bytes each, 16 TB at
the customer's size), each cost every commit 46 µs, and the only way to bound a log was to stop the backfill until its consumer caught up. One
client that connected once and left did that for good.

## Joining a scan to a log

A consumer that gets history from the stored copies has some repos and not others, and a cursor must say which. Numbering first loads makes that
one number: it has loads 1 to n. That also keeps loads out of the log, so a slow consumer falls behind in load numbers, which cost nothing to keep.

What remained was to decide at which revision each repo is sent. Three ways were thought through, and only the last was built.

| Way | Why not, or what it costs |
|---|---|
| As of the replica's present state, when the reader is at the end of the log. It writes nothing. | What follows a cursor differs each time. A consumer that is at least once gets a snapshot, crashes before its ack, and gets a later snapshot: a record deleted in between stays for ever. Tap's ids would change too. And the repos skipped while hidden would have to be listed in the cursor, without bound. |
| As of the consumer's creation, by undoing the log. | The log must reach back over the whole scan, five days for the PostgreSQL sink. |
| As of a grant: an entry in the log that names the consumer and a load number, as DBLog's watermarks do. | One small write for about a second of reading in each shard. |

With grants the stream is fixed, which paid in ways that were not planned. A large repo is read in pages from any replica with no snapshot held, so a
stalled client pins nothing. A withheld repo can be remembered in a row that all connections agree on. An export is one grant. And a grant may run
ahead of the loads, so a consumer that has caught up gets new accounts in place, as commits, without a write for each.

Reading a repo as of a position follows its entries backwards through a link in each. The same links remove a deleted person, which is why an entry
is a row and not a part of a segment. Positions are microseconds, so age, "seconds behind" and Jetstream's cursor need no index.

The price is that a new consumer no longer gets the busiest repos first. Any order but one fixed for all needs a set for each consumer.

## Replacing

Recovery is the same scan from load 0, which passes over repos whose last entry is no later than the lost position. After a restore that is not enough,
because the consumer may be ahead of a repo that the mirror has yet to catch up on. So each repo's first entry after the backup is sent as a replacement,
unless it is a commit dated so late that the old mirror would have refused it.

The random test found three mistakes, all in recovery:

- A cursor from before the backup's end was trusted as it was. But marks are written when they are read, so the backup can lack those of earlier positions. Recovery now starts from the ack in the backup.
- A filtered consumer was told "hidden, no records", and the later snapshot had no matching op and was left out, so the account stayed hidden.
- An empty replacement said "deleted" of an account that had come back and was not loaded yet.

The test with PostgreSQL found a fourth: an account that was replaced while hidden never heard that it was then deleted.

## Two connections, one ack

Two programs under one name shared an ack, so the slower one lost changes whenever it reconnected without a cursor, and nothing said so.

| Way | |
|---|---|
| Save the lower of the two acks | It holds only while both are connected, and the loss happens when one is not. |
| Refuse the second while the first lives | After a node dies, the real successor waits for a lease to run out. |
| The newest to open wins | A node that was paused can open a connection late, for a client that has left, and so end the live one for good. |
| **The newest to ack wins** | Chosen. A client that has left acks nothing. Connections are ordered by a position in the log, so no clocks are compared. |

Two connections that each bring a cursor never read the ack, and the first release promised that they work. They are left alone.

## Speed

The first three rows are from four cores of a machine with a load average of 20 to 40, one run each. Clients and the simulator share the process.

| History of 14M records as full JSON | One connection | Eight parts |
|---|---|---|
| As first built | 0.78M/s | 1.28M/s |
| Packs decoded in place, and pages' memory used again | 1.11M/s | 1.97M/s |
| The same on eight quiet cores, three runs | 1.18-1.21M/s | 3.06-3.60M/s |
| The first release on those | 1.06-1.13M/s | It has no parts |

The aim was 5M. A record costs about 2 µs: 0.8 to read, 0.85 to render (a third of that is hashing it for its CID), and 0.4 in the two ends of the socket.
Opening iterators and blob files for each page is about an eighth, and larger pages would trade it for memory. One connection is bound by reading a large repo on one core.

A collection of 6% of the records took 0.41-0.45 s, and one of one record a repo 0.22-0.23 s, against 4.0-4.6 s for all. Between those, 1% is 16 times faster than all, where
the aim was 20. My guess was that the floor is grants doubling from 2, a round trip each. Growing them fourfold gained nothing in one run on busy cores, and was dropped.

### A second try at 5M

Eight cores give 1.6 µs a record at 5M. The profile had 1.9 to 2.1, and nothing in it above a fifth:

| µs a record, afterwards | |
|---|---|
| 0.28 | SHA-256 for the CID, which is bound by the instruction's latency |
| 0.37 | CBOR to JSON, and the CID's text |
| 0.33 | zstd, and putting the lifted text back |
| 0.35 | Pebble: blob blocks through its cache, seeks and states |
| 0.31 | The socket's two ends, with the client |
| 0.35 | Writing items and reading them again, paths, and the runtime |

| Change | What it gained |
|---|---|
| Text is copied and checked a word at a time, with a short way to its length | JSON went from 0.39 to 0.28 µs, in profiles of one machine. |
| Base32 computed eight characters at a time ("atp: write base32 and plain text a word at a time") | It lost: 3.8 s against 2.5 for the lifted text. A table of pairs takes 23 to 31 ns for a CID, and the library 43 to 46. |
| A page keeps its iterators from repo to repo, and marks are a flag in the consumer's row | Less than I guessed. A seek and a blob's block cost more than the iterator. |
| Pages of 256 and 512 KB | Nothing that showed through the noise (3.7-4.6M, 4.0-4.7M and 4.4M, in turn in one process), so they stay at 128. |
| A page asks for four times what the last one had | Small pages after each large repo made reading a quarter dearer, until the size was made to fade slowly. |
| Grants grow fourfold while they are quick, and sixteenfold while they are also tiny | One record a repo takes 0.15 s and not 0.24, so the floor was the grants after all. |

Together, on eight quiet cores and three runs in turn: 2.93-3.27M became 3.52-3.68M. A collection of 1.04% went from 15.4-15.9 to 18.4-19.6 times faster than all. Of its 0.21 s, 0.15 is
that floor, and it reads a whole pack for each repo. What is left for 5M is hashing several records at once, which needs assembly of our own and could save 8%, and rendering straight from the packs,
which would have a replica render for another node's client. Even both fall short, and neither was built.

On 24 nodes with 256 shards, one connection got 100 repos a second. Four pages at a time, at 60 ms each, made a round so slow that every grant was halved down to two repos, which did not shorten it.
Turns are now weighed by a page's size, and a grant is halved only if it was large.

## A thousand consumers

Two first attempts collapsed on one node of four busy cores. Each page reserved its largest possible memory before it was read, though nearly all were empty, so
connections were refused and came back in a storm. And every reader looked at all 64 tails whenever any grew. Now memory is reserved for what a page holds, a filter
of DIDs is granted everything at once, and a tail wakes only the readers that its new entries concern. With 500 consumers the last of these took the node from 2.5 cores to 1.5.

`scenarios/crowd.toml` with 25 s of traffic, on three nodes of eight quiet cores, three runs of each in turn:

| | No crowd | 1,000 consumers |
|---|---|---|
| Median lag | 26-27 ms | 28-33 ms |
| p99 lag in the worst window | 0.11, 0.15, 0.26 s | 0.27, 0.35, 0.53 s |
| CPU of all nodes for a commit, backfill included | 1.9-2.2 ms | 4.1-4.3 ms |
| Backfill under traffic, records/s | 172,000-194,000 | 215,000-235,000 |

So they are served, but the tail of the lag doubles; the aim was no change. The backfill figure counts what reached the checker in a short window, and why it rose is not known.
What is left is a message, a cursor and an ack for nearly every commit, 64,000 ack rows a second, and each reader passing over the entries that its tail has passed over already.

Five changes followed. The first four went in together:

- A tail finds an entry's readers by its DID, and notes the last position that concerned each. A reader that has had that jumps to the end, even from before the tail's start, where it used to go to the store.
- An ack that covers nothing new is saved for 16 consumers a second in each shard, in rotation.
- A crowd's acks are spread over the second. All shards used to write theirs at the same instant.
- Acks are parsed into one buffer. Each had allocated 13 KB.
- A consumer of some DIDs from now gets all loads as it is created, which spares a thousand of them 64,000 grants. It is not in the figures.

On three small machines with the simulator on a fourth, without Larkfeed, one run each (two more of each were lost with the machines):

| | No crowd | 1,000, before | 1,000, after |
|---|---|---|---|
| Cores of all nodes | 4.3 | 9.8 | 7.7 |
| Median lag | 36 ms | 48 ms | 41 ms |
| p99 lag in the worst window | 0.21 s | 0.46 s | 0.31 s |
| The crowd's commits that were over a second late | | 1.2% | 1.9% |
| Reconnections | | 23 | 7 |

I take the last two rows for the cost of all connecting at once, but have not shown it. What is left is flat: two system calls, a timer and a cursor for each message.
Gathering a narrow consumer's commits for longer would save those, at the price of its lag.

## A consumer during a load of small repos

A consumer's node was seen to spend 3 cores on seeks. One node that loaded 300,000 small repos for a consumer of `ops` spent 11% of its CPU on it, and no seek was unusually dear:

| Share | |
|---|---|
| 4.0% | Each repo's state, rows and pack: three seeks, and decoding |
| 3.3% | The tail: a snapshot, the header and a seek for each entry |
| 3.5% | Each page's header, consumer, first seek and call |

That is about the seventh of the cluster that the large run showed. It hurts only because one node of three bears it all. Reading pages from all replicas in turn would even it out, but sends two thirds of a consumer's history between zones, so it was not built.
Reading the header once a page would save a fortieth of it. A store of millions of repos was not profiled.
