# Consumers after a restore

**Problem.** A restored cluster has a new id, so saved cursors were refused. But the backup also holds each consumer's last ack, and a client
that resumes by it, as every client of `/channel` does, was wound back with no error. The [audit's](independent-check.md) consumer kept ten
deleted accounts that way. Tap's ids are log positions, so they were given out again too, for other events.

## Who is told, and how

| Option | |
|---|---|
| Delete the consumers during a restore | The next connection would create them anew, and send everything again in silence. |
| Lapse them, so that they must start again | Safe, but a planned move, with consumers stopped before the backup, would cost each a whole replay. |
| A notice in the first message | Clients that exist would pass over it, and Tap's protocol has no place for one. |
| Refuse until `drop` or `resume` (kept) | Both protocols already have a final refusal. The order is an operator's, since the npm client can send no parameter. |

None but the last was built. The restore marks nothing in the shards. The layout gets one number, `Rewound`, and a consumer's row
has the number under which it was added or resumed. So there is no moment between the first read and a leader's marking, and a cluster that was restored by
an earlier version has zero in both places.

A saved cursor stays refused after `resume`. Only the cursor could show that its holder saw nothing past the backup, and acks are not exact.

**Left.** A consumer that was created after the backup, and resumes by its ack, looks like a new one. Telling them apart needs the client's help.

## Ids

The restored cluster cannot know which positions the old one went on to use, and ids must fit in 53 bits.

| Option | |
|---|---|
| Count restores in the high bits | Two restores of one backup get the same count. |
| A random offset | Two full-size mirrors would overlap 0.4% of the time. |
| The clock, at 8 MB/s for 35 years | A replay runs at 140 MB/s, and overtakes it. |
| The backup's age, at 256 MB/s (kept) | One channel has not been seen to carry that much, and the later of two restores starts higher. The range lasts for 400 days that are taken back. |

The shift is added where positions leave the engine. A gap in the stored log would have counted as backlog, and been trimmed with all before it.

## Acks wait for their commit

`Leader.Ack` returned once the ack was in the open entry. The sender then took it as saved and sent nothing more until a position moved. If that
entry died with its leader and the stream was silent, the backlog stood, and above 2 MB it held back the backfill that alone could have moved a position.
