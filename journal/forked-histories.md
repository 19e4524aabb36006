# A shard's history forks

**Problem.** Two lost nodes of five stopped 13 shards for good, though each had a sound copy. The way back was to restore all 64, which is 8.5 TB. Three of nine took the membership too.
And three mechanisms already dealt with lost writes, with 24 bugs between them.

## Recovering a shard

The operator names the nodes that are lost. Every group that has no majority without them then goes on from one replica: the furthest that is left, or else one from the backup, or else an empty one.

**Shutting the old copies out.**

| Option | |
|---|---|
| Append a change of members to the survivor's log, as a group of two does | Only right if the survivor has all that was committed. Otherwise an old copy has other entries at the same indexes, which it takes for committed. |
| A generation in every Raft message | Exact, but it touches the wire, the log, snapshots and the rules for old disks. Not built. |
| **Go on at a term and an index that the old group cannot reach** (kept) | Any old copy is then just a replica that is far behind. It can win no vote, and gets a snapshot. That covers a survivor's old disk too, and orders backups. |

The number is the date in microseconds, and at least 2^32 above the last recovery's. The layout takes it as its version, so it also wins over whatever the lost nodes may have agreed among themselves.
They are removed in that layout, and stop when they hear of it. Until then nothing can stop a majority that is only cut off: that would take leases, and so clocks.

**Nothing is read before the exclusions are back.** The layout has the shard closed. Its leader runs and takes orders, but no replica answers, and it neither uploads its list nor is backed up.
If the command dies, the shard stays closed, and the same command finishes the job.

**When is a shard whole?** One from a survivor is at once. For the others we first had a rule of thumb: ten minutes, the 100 largest hosts swept or unreachable, and under a thousandth of the repos waiting.
It was wrong both ways. A mirror of 16 repos waited ten minutes for nothing, and with one host down for eleven, it then counted without that host's repos.

Now the shard's leader takes three steps, each of which has an end.

1. It gets back the hosts that it owns, from the relay and from the other shards' counts. We first missed this: the lost shard is also the owner of a 64th of the hosts, and an empty owner reports that all its hosts are done.
2. Every owner lists every host once more, and a relay's list is read, which has the accounts that hosts leave out. A listing counts only if it began after the shard had its place in the stream, and reached every shard. Each poll costs an owner one look at each of its hosts, in memory.
3. It reads its states once, and watches up to 4,096 that owe a fetch, a lookup or a question. The header's counts would not do: a listed revision is not yet "behind", and on a lax host some repo always is.

A dead host never answers, so something must give it up. "Unreachable", which takes one failed request, is too soon, since a large host's short outage would cost its repos. So a host that ever gave us a repo first got a day from its first failure, and any other a minute.
A repo is given up after eight tries, but only once its host has been up for five minutes. Without that, one seed in 48 dropped the repos of a host as it came back, for the failures of its outage.

That too was wrong both ways. If a host's owner and all its repos were in the lost shard, nothing tells it from the 20,000 dead ones, so after a minute the counts were short, and nothing said so. And of 30,000 hosts some one has always died in the last day, so apps would always wait.
No patience is right, because the mistake was to treat "has stopped waiting" as "is whole". They are now two facts in the layout. Every host that may have had repos gets 15 minutes, which includes all those of an owner that was lost.
Apps then read on, as they do in a first load. What is missing is named on every node's status, with an alert, and exports are refused, until the operator accepts it.
The note does not clear itself when a host returns. To know that, each new leader would have every host listed again, for as long as one stays dead.

## Consumers: one notion of a fork

There were three mechanisms. A restore had cluster marks in positions, `trust-disk` had a notice in the log at each leader's start, and a recovery had spans of lost time in the header.
The last two went by the clock. So they passed a cursor from a majority that was only cut off and went on beside the recovered shard, and a notice was forgotten when the log was trimmed.

| Option | |
|---|---|
| Each order of the operator notes a lost span, with 32 random bits | The first plan. It stalled on `trust-disk`: a trusted node's shard can elect a leader that writes before it hears of the trust, and the membership group may be down then. It also misses a lone node on an old disk, where no order is given. |
| A position names the notice that began its leader's term | The notices are trimmed, so lapsed cursors would need a second rule. |
| **Every leader begins a timeline** (kept) | Nobody needs to know why the log is as it is. It is Raft's own check of term and index, with a random term. |

A leader stores one row: the last timeline, with its head and its `Named`. A position is in the log's past if its timeline has a row whose head is no lower.
A timeline is a 12-bit counter and 20 random bits. The counter is the row's key, so the rows are a ring that needs no trimming, and two histories share a name once in a million times.

The price is 5 bytes for each shard in a cursor, and one read from the store by each consumer after an election, where the tail in memory used to do.

What came with it:

- A cursor that the backup has now goes on after a restore, and a restore replaces only the shards that changed.
- A lagging reader's position can be older than the fork, while the marks that it relies on were written after it. All three mechanisms passed that, and the withheld repo was never sent. A position now carries the marks' place until it has read past it.
- Old formats needed almost nothing. A cluster's whole life is one timeline named by its mark, so the old fields `Cluster` of header and position are read as `Timeline`.

An ack goes back with the log, so timelines cannot judge a consumer without a cursor. That still takes the operator's order, which sets one field, `Loss`. We kept two grades.
After `trust-disk` a resume means that nothing was lost, and to send 40M repos again would be waste. After a restore or a recovery it sends the shard again; a recovery used to send nothing.

## One shard's cost

On the whole network a shard meets a new account every few seconds, so nearly every lost cursor is refused. Only the consumer knows which DIDs it holds.

| Option | |
|---|---|
| Wait until the shard is whole, and then replace its repos | Misses accounts that came and went, and dead hosts'. |
| A new kind of change, "forget this shard" | Programs that follow the released docs would ignore it, and be wrong. |
| **The refusal names the shards** (kept) | An old program stops or starts again, as before. A new one deletes those DIDs, and says so in its cursor. |

The refusal brings no ready cursor, since a slow shard can refuse after the others have delivered. The sink reads all its DIDs once to find them, and its other workers wait meanwhile.

We could not lose just one shard, since shards that are placed on neighbouring nodes share copies. In `scenarios/lostshard` the others' greatest lag was 2.31, 2.01 and 3.36 s on 9 nodes, and 1.23, 1.09 and 1.24 s on 33.
The refusal first waited 2 s to hear from every shard, and the sound shards' changes waited with it. It now waits 0.5 s, and a slower shard costs another round.
With 29,900 dead hosts, on two cores and at 50 commits/s, 13 empty shards were whole after 70 s, of which 60 are the wait for the dead hosts that they own.

## Not built

A disk with a damaged `MANIFEST` still cannot be salvaged. The sequence numbers of ingested tables and the bounds of excised ones are only there, so a store that was rebuilt from its tables could show deleted rows. It would take a second copy of that file.
