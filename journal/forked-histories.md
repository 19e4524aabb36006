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

A dead host never answers, so something must give it up. "Unreachable", which takes one failed request, is too soon, since a large host's short outage would cost its repos. So a host that ever gave us a repo gets a day from its first failure, and the operator is told its name.
A repo is given up after eight tries, but only once its host has been up for five minutes. Without that, one seed in 48 dropped the repos of a host as it came back, for the failures of its outage.
One loss remains. If a host's owner and all its repos were in the lost shard, and there is no backup, nothing tells it from the 20,000 dead ones.

## Consumers

Positions in a change log are times. So a fork needs no name: it is a span of time in which this log gave out no position, and a cursor inside it comes from a history that was lost.
`trust-disk` already went by that, with a notice at each leader's start. A recovery does the same, and also keeps the span in the header, since a notice is trimmed after three days.
A consumer whose cursor the survivor had goes on exactly. Any other is refused.

## Not built: one notion for restores too

A restore still has its own mechanism. The plan is to make it a recovery of every shard.

1. A restore notes a lost span in each shard, from the backup's head to the date. Cursors carry the mirror's lineage, and no cluster. `Position.Cluster`, `Former`, `Backup`, `RestoredAt` and both `Rewound` fields go.
2. Times alone fail where two clusters of one lineage run side by side, as a copy for tests does. So each span gets 32 random bits, and a position has those of the last span before it. That is the review's timeline, and replaces `Position.Lineage`.
3. A span records `Named` at its start. A cursor in it that has no later `Named` can have that shard replaced, as after a restore today. That would make a recovery cost a quiet mirror's consumer one shard, and not all.
4. `Restored`, `AckInDoubt` and `Refused` become one field: the span that the consumer was last let past.
5. `trust-disk` notes a span too, and the leaders' notices go. This is the hard step. A trusted node's shard can elect another leader, which must learn of the trust before it writes, and the membership group may be down then.

Old cursors convert on first use: one of `Former` has the timeline before the last span. We left this because the change log's files were being reworked for other faults at the time, and a half-made step would have been a fourth mechanism.
