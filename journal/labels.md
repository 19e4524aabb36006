# Labels

**Problem.** A public app must leave out what a moderation service has labelled. Only `Apply` can write an app's state, so that took a second database.

| Where they could lie (by reasoning; only the last was built) | Why not |
|---|---|
| In the repo's state, as a new kind of change | Labels come for accounts that the mirror lacks. Every app, sink and rebuild would have to learn the kind, and an expiry would need a timer. |
| In one shard for each labeler | One cursor, in the labels' own batch. But one shard takes all the reads, and an erasure reaches across shards. |
| In rows of the subject's shard | Chosen. Hiding, erasure, snapshots and backups are that shard's, and apps join at read time. |

## One cure for every loss

Only the newest label for a labeler, subject and value is kept, retractions too, so reading twice does no harm. Each shard has its own place, and refuses a batch that does not follow it.
The follower then starts again from the earliest place. That one rule is meant for a failover, a shard that was away, a recovered shard, a salvage and a restore. Tests run power cuts, partitions and a restore
on a cluster, and the others only against the rule itself. A place names its *run*, so that a shard which has missed the start of a new sequence cannot take an old number for a new one.

- A label signed with a new key can come before the directory shows that key. Waiting for the directory at each bad signature would let a history of them stall the stream.
  So it is dropped, and a change of key begins a new run.
- An erased account's labels are dropped, and it would come back from `unerase` unlabelled. A row remembers the loss, and the shard then forgets its places.

## Where a history ends

The protocol does not say. Answering during the first reading would show labelled posts, so reads fail until the stream has been quiet for five seconds or gives a new label.
A labeler that stalls for that long in its history, and still answers pings, fools this. The first draft timed the quiet when the pong was read, so a follower that a failover
had held up would have fooled itself. The ping now carries its own time.
We also assumed that every labeler answers pings. One that never reads its socket, and only sends its own each minute, was never counted as read. Those pings count now.

Once a history has been read, reads go on while the labeler is down, and an alert says so. Failing them would let any labeler's outage stop the app.

## The feed

Labels are not in the change log, whose consumers hold repos at revisions. `/v1/labels` is a compacted log instead: each kept label has one position, so a cursor never lapses and nothing is trimmed.
