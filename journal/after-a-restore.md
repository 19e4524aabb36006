# After a restore: consumers, ids and catching up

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

A consumer that was created after the backup, and resumes by its ack, looks like a new one. Telling them apart needs the client's help, which is `from=ack`.
With `replace=true` there is no need to tell: every new consumer of a restored mirror is sent replacements, which costs a really new one nothing but a row for each deleted account.

## What the network does not repeat

Recovery replaced a repo when the restored mirror changed it. That finds every lost commit, but not a status that has since changed back, nor an operator's order. A consumer that
had been sent an `untrack` kept an empty repo, and was later sent commits on top of records that it lacked. The mirror has nothing to go by, so the knowledge must come from the consumer.

| Option | |
|---|---|
| Replace everything after any restore | It is the full reload that recovery was built to avoid. It is kept for a consumer without a cursor, which can say nothing. |
| The client lists the repos that it has heard of since the backup | Exact in every case, and the least traffic. But each consumer must keep a time for each repo and speak a second protocol, and one that does not is silently wrong. Not built. |
| The cursor lists them | It does not know which backup will be restored, so the list has no bound. |
| **The cursor has the time of the last such entry** (kept) | Statuses are frequent but cheap to send again: one head a repo. Orders are rare but need the records, so the cursor also has 32 bits for which repos they hit. It grows by two or three bytes a shard. |

The random test had modelled the network by changing every lost repo again, which hid the fault. Even once it did not, it passed without the fix: its consumers acked so
seldom that all twelve repos counted as changed. Now they mostly catch up before the backup, and taking out either half of the fix fails it in 3 to 6 seeds of 30.

**Left.** A deletion is taken to be one that the network repeats. Deletions are so frequent that treating them as orders would replace everything. A `track` after the backup leaves a repo that the mirror cannot name.

## Ids

The restored cluster cannot know which positions the old one went on to use, and ids must fit in 53 bits.

| Option | |
|---|---|
| Count restores in the high bits | Two restores of one backup get the same count. |
| A random offset | Two full-size mirrors would overlap 0.4% of the time. |
| The clock, at 8 MB/s for 35 years | A replay runs at 140 MB/s, and overtakes it. |
| The backup's age, at 256 MB/s (kept, until [it proved wrong](bugs/tap-ids-after-a-chain-of-restores.md)) | One channel has not been seen to carry that much, and the later of two restores starts higher. The range lasts for 400 days that are taken back. |

The shift is added where positions leave the engine. A gap in the stored log would have counted as backlog, and been trimmed with all before it.

## Acks wait for their commit

`Leader.Ack` returned once the ack was in the open entry. The sender then took it as saved and sent nothing more until a position moved. If that
entry died with its leader and the stream was silent, the backlog stood, and above 2 MB it held back the backfill that alone could have moved a position.

## Catching up

After a restore from outside the relay's window the audit saw commits 221 s late, and the last of them 66 s after the traffic. The guesses were the
actor's backoff, repairs waiting for a late stream, and busy repos not being repaired first. None was quite it. The audit's record has only lag, so its load was played again on one node with
`/v1/status` sampled every 2 s. That showed 1,490 repos behind and no repair at all for 45 s, and a dump of the goroutines showed why.

| Cause | How it showed | Now |
|---|---|---|
| Each commit of a repo that was behind had its signature and proof checked, only to be stored and then covered by the repair. A repair's five or more steps each queued behind those checks, 10 to 20 s at a time, and held one of three cores meanwhile. | 1,477 goroutines waited for a turn, and 172 jobs for their repo's queue. | Behind a proven gap commits are stored unchecked, and repeats are not checked ahead. A repair takes its core after its freeze. |
| The audit's consumers start again after a restore. A new consumer hears nothing of a repo until the replay reaches it, which went by DID and at the pace of backfill. | In the audit's log the feed's rate rose evenly for a minute, and only 5,718 of 123,202 late commits were put down to a repair. So its "last repairs" were probably the replay's last repos. | The repos with the most withheld commits go first. |
| A restore left 47 sublevels in level 0, as a staircase three files deep. We called 24 a strain; Pebble goes by depth, and saw nothing to do. Backfill and replays stopped. | Five of seven small runs loaded nothing after the restore. | It is a strain only while a compaction runs or is due. |
| A download that met a replay failed, and backed off. | Reading. Busy repos first would have made it common. | It waits. |

The audit's recorder on 3 cores, with a window of 512 MB, and one node on 7: 7,000 commits/s on 1,500 of 45,000 repos, a backup at 45 s and a stop 10 s later.
Two runs shared the machine each time, all with seed 11. Each build was run once, and the third also has others' work on CPU.

| Build | Its start until no repo is behind | Longest wait of a commit sent after its start |
|---|---|---|
| Before | 78 s, and only because the traffic ended | 94 s |
| With the replay's order, the strain and the download mended | 81 s, likewise | 79 s |
| And 2 s of head start for the checks of a repo with an inbox | 58 s | 59 s |
| And no checks behind a gap, and the core taken late (kept) | 14 s | 22 s |

The first two were ended before their backfill was, so only their lag was judged. The last two kept every promise, but that the recorder of the time did not know the error `Restored`.

Letting a repair's steps jump their repo's queue was considered, and not built: the commit at the head would still wait for its turn, and the CPU would still be wasted.
Unchecked commits can be forged, so they are taken only while the inbox is under a quarter full, and not during a backoff, which only a sound commit may cut short.

On five nodes at 15,000 commits/s (drill, seed 11495) no repo was behind 42 s after the start, yet commits were still 46 s late at the feeds 25 s after that. All five consumers were loading again, and the slowest,
at `detail=full`, held the replay for the rest. Repos with withheld commits may now take a backlog to 32 times the usual. No limit at all would let a whole network's busy repos pile up in a slow consumer's log.
Replaying to the quick consumers first, and to the slow one later, was not built: it reads each repo twice, and needs a second pass in the state row.

**Left.** The deferred commits still go through the log. The status check of a repo that is not loaded waits for its turn in the backfill, so one that was falsely
announced as deleted shows as deactivated until then.
