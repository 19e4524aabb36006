# One beat for a live commit

**Problem.** A commit on 100,000 repos cost three nodes 421 to 435 µs at 15,000 a second, against a floor of 125. Nothing that came after 137e834 had changed that: 26aa830f took 424 to 447.
A review had found 642 on a scale model. Costs for each second, and not for each commit, weigh more there, and our own model on four cores gave 949.

In that model's profile 420 µs were the network, the scheduler, the log, the stream's reader and Raft, with no hot function among them.
They are paid for each step: a read every 2 ms, a wake-up of the shards every 10 ms, and an entry every 20 ms, which held five commits.

## The beat

A busy stream is now read once in 40 ms, 10 ms before the entries close. Nothing else keeps the beat. Entries still close on multiples of 20 ms, but every other one is now empty and does not exist.
So a commit that misses its entry waits 20 ms and not 40, and backfill's many small waits are as short as before.

| Where frames wait | |
|---|---|
| In the kernel | 40 ms of a burst are 3.3 MB. That is about all of a default receive buffer, so a distant relay would be held up. Not built. |
| In the ring, after they are parsed | Their arrival would be up to 40 ms old for the pacer, the turns and fitness, each of which would need telling. Not built. |
| **Under the WebSocket** (kept) | One more copy. The socket is emptied for each megabyte, and the frames arrive when the beat ends. |

The pacer judged a stream's age by each batch's first frame, which is now a beat old. It takes the last. A node's own figure for lag begins at arrival, and so leaves the beat out.

The log and each lane used to act on the first write at once and then pause. All groups speak at the same moment, so each step took two syncs or two packets. They now pause first, if the last batch was shared.

These are 2 s windows inside three runs of `scenarios/cost.sh commit`, six for each row in random order. All have bundles of app rows and the runs of checks below.
A flush or a merge moves such a window by a third, so only the large differences count.

| Beat | Pause first | µs a commit: mean, range | From the relay until the entry closes, by arithmetic |
|---|---|---|---|
| None | No | 392, 304 to 505 | 0 to 22 ms |
| None | Yes | 342, 304 to 388 | The same; and 1 ms at each of three steps after it |
| 40 ms | No | 328, 228 to 427 | 10 to 50 ms |
| **40 ms** | **Yes** | **281, 194 to 382** | |
| 80 ms | Yes | 289, 210 to 422 | 10 to 110 ms, since 10 ms no longer hold the checks |

We had planned a beat that grows while no backfill runs. The last row ended that.

## Runs of checks

On a busy node each commit took a turn, and so a goroutine, of its own. With a beat a shard has ten to fifty frames at once. It now checks sixteen in one turn, with a key from memory, before they join their queues.
That is the convoy which [once gained nothing](commit-cpu.md), when batches were small and the signature was twice as slow. It replaces the stream's old check ahead.

| One node and a Tap client | Before | After |
|---|---|---|
| Two cores at 12,000 commits/s: a whole commit, in signatures | 2.81, 2.70 | 2.48, 2.45 |
| Eight cores at 56,000: µs a commit, and p99 | 207 and 3.8 s; 176 and 3.2 s; 148 and 2.4 s | Over 5 s; 131 and 0.45 s; 139 and 2.7 s |

**Wrong guess.** We expected the signature itself to gain, with its tables in the cache. It did not.

## A host that has only paused

The Tap benchmark's profile had 13 µs a commit in hosts' own streams, where none should have been open. Its rest between two rates looks like a dropped host.
When the commits resumed, a host's stream saw that before the relays' report came, and then read every frame again for at least 5 s. It now ends at once unless it has led the relays.
On two cores that took a commit from 176 and 187 µs to 140, and p99 from over 3 s to 0.27 s, in one run.

## A killed leader

Followers met the refusal at once, but acted on it at their next tick, up to 100 ms later. Acting at once lost one election in twenty, in virtual time:
the pre-vote reached the other follower before the refusal did, and the next try came ticks later. So a follower keeps the last pre-vote that it has passed over, and answers it then.

## TLS

Each record of 16 KB was a system call at both ends. A connection's records now go to the kernel, and come from it, many at a time. That was not timed by itself.

## Tried and dropped: no answer to the news of a commit

Raft tells followers of each commit by an empty append, and they acknowledge it. That is a quarter of all messages, so followers were made to skip an answer that only repeats their last (e4f568db).
Its six windows had a mean of 247 µs, from 173 to 310, against 281. On four cores two windows gave 387 and 436, against 368 and 424. So no gain was shown, and all of Raft is only 13 to 17 µs there.

Three fault tests then timed out with replicas behind, and passed without it. By reading, a probe carries no entries either, and its commit index is beyond the follower's log, so every probe looked like news.
Sending no such append at all gave 362 and 463, and would make feeds and reads on followers a beat late.

## 80,000 commits a second on eight cores

That is 100 µs a commit with no core ever idle. This is one node with a Tap client, on two cores at 12,000 a second.

| Step | µs |
|---|---|
| The signature | 55 |
| The proof and the commit's block | 21 |
| Reading the change log, rendering, sending and acks | 13 |
| The change, old records and the state | 13 |
| The stream, and the repos' queues | 11 |
| Entries, Raft, its log and the store | 8 |
| The scheduler and the collector | 9 |
| The rest | 2 |
| All | 132 |

The checks alone take 76, so the other 56 would have to fit in 24. The beat and the runs were the redesign of that part, and what is left has no hot function.
So the target needs a faster signature: tables for each key, or shared inversions. Both mean writing cryptography.

## Against the release

The builds alternated on one 32-core machine, with one simulator, libsecp256k1 and Larkfeed's version 3. The first row is `FOR=20 scenarios/cost.sh commit`, and includes the bundles of app rows.
The others are `atsim channel --repos 400 --active 200 --host-limit 100000 --rates 56000 --each 8s`.

| | 137e834 | With all of the above | Target |
|---|---|---|---|
| A commit on three nodes | 456, 472, 450 µs | 363, 290, 307 µs: 0.67 of the median | Half |
| One node and a Tap client: µs a commit | 147, 127, 166 | Not taken, 137, 131 | 100 |
| Its p99 lag | 0.88, 0.21, 2.6 s | Over 5, 2.2, 0.45 s | |

**Both targets are missed, and the lone node shows no gain.** It already closed an entry only every 100 ms at that rate. Two of six runs with the runs of checks passed 5 s, both on a busy host,
but the release did well on a busier one. That is not explained.

The commit's 20 s begin 10 s after the load, so they may include its last merges. No profile was taken at full size. The best 2 s window there took 194 µs, so flushes and merges are the next place to look.
