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

## The stream alone proves nothing

Independent, model-run tests broke each guess above (`bugs/labels-*.md`). Five quiet seconds ended a history half way, a date ended it at once or never, and a number named another label after the labeler's restore.

| To find the end (by reasoning; only the last was built) | Why not |
|---|---|
| A longer quiet | A busy labeler is never quiet, and a stall can have any length. |
| The first frame of a connection with no cursor | A quiet labeler sends none, and one that takes no cursor for 0 would end the history at its first frame. |
| A whole pass of `queryLabels` | Optional for a labeler, and over an hour for each million labels. It is now the check behind the stream, and holds up a first load only after `OutdatedCursor`. |
| Bisecting for the head | About 30 connections, and the head moves. |
| Asking for a cursor two seconds ahead of the reading | Chosen. `FutureCursor` bounds the head at a known time, with no pings and no dates. It costs two short connections for a small labeler, and one in about 20 s during a long history. |

Three kinds of labeler cannot give that proof, and are judged by weaker evidence (`head.go`): one that never says `FutureCursor`, one whose last numbers name no readable frame, and one that allows a single connection.
The first is still fooled by a pause of 25 s at the same frame on two connections. We see no way to tell that from an end.

A changed or missing frame at the cursor has the whole history read again. Ozone deletes a label's row when it changes, so that can be needless. Keeping several marks would avoid it, but could not tell a deleted row from a
restore. A second connection follows the newest labels meanwhile, so the cost is only work. Labels from that connection and from `queryLabels` need no new kind of batch: order does not matter, so they join the next one.

The pass over `queryLabels` keeps its cursor in memory, because a labeler's cursor may name an account that is later erased. A new follower begins the pass again.

## Skipped numbers

A labeler that replays at most 1,000 frames and then goes on with new ones was called loaded, since the reading had reached the head. One that had no new label was never loaded. Honest labelers skip numbers too, Ozone at nearly every frame.

| Option (by reasoning; only the last was built) | Why not |
|---|---|
| Connect again at each skip | A connection for each label of an honest labeler. |
| Only at large skips, or after a round count | A guess: the limit can be anything, and the loss can be one frame. |
| Tell new frames from old by their dates | Labels are backdated, and clocks are wrong. |
| End the connection every ten seconds, and read again from before the skip | Every signature is verified twice, and each connection risks a whole rereading if Ozone has deleted the frame at the place. It remains for labelers that allow one connection. |
| Read the skips again on a second connection, which began after their later frames were seen | Chosen. Those frames can then only come by replay. Only frames inside a skip are verified, and new labels never wait. |

The shards' place waits before the first open skip, so a failover forgets none. A held place no longer shows a shard that it has missed a batch, so the follower remembers that itself.
A labeler that allows one connection got 27 to 72 of them in 300 s, where 27 was meant. The check at the history's end raced with the next new frame, and if that frame won, its skip ended the connection at once. The check now goes first: 27 in each of 32 runs.
The cost for an honest labeler that skips is one short connection in ten seconds, and its history is downloaded twice. The raise to version 7 begins a new run, which brings what earlier programs lost.

**A wrong first try.** A stalled connection was ended by cancelling the whole reading. Shards without labels had not heard the place, so the next connection began where the last had, every seven seconds, for ever. The test with power cuts found it. Now only the socket is closed, and all shards are told first.

**Left open.** A labeler that replays only its *newest* frames, with no `OutdatedCursor` and no listing, looks like one that has deleted the rest.

## A recovered shard and the listing (labels-1)

It counted as whole once it had caught up with the stream. Setting `Cut` would have needed no new field, but stops every shard's `HeardAt` for a whole pass, which can take hours. So the place has `ListedAt`, and a pass that began before a recovery starts again.
A shard recovered from a backup was worse than the reported case: it went on in the same run, so no pass was even owed. While a labeler's listing fails, the recovery waits, or needs `--accept-partial`.

## Where the stream's end was left

While a history is read again, a second connection follows the stream's end. Its place was in the follower's memory, and lasted two minutes. After a move or a longer pause it began at the end, so a label was served beside one whose retraction had come in between.
Each batch now carries that place to the shards (`Place.Newest`, from version 7), and it has no time limit: reading on from it is no more than any catching up. A shard that missed such a batch refuses the next, so the follower begins again from there.
The number names no account, and a restore only brings back a lower one. A labeler that has renumbered its stream still begins at the end. `TestNoRetractionIsOvertakenWhenAnotherFollowerTakesOver` failed before.
