# Why consumers and returning accounts were late

Through any one fault, no commit and no consumer may be over 5 s late. The drills kept missing that, and each miss had been put down to a busy machine.
Three causes were the mirror's own.

## How to tell the machine from the mirror

A drill needs 25 cores. Two runs beside compilers got 7, and one at 2,000 commits/s got 3 to 5 of its 6. The latter had lags of up to 68 s, in every kind of commit alike, and taught nothing.

So we ran the audit's recorder and judge against five nodes in virtual time, where CPU is free and every second of lag is a wait that the code chose.
The load was 60 commits/s on 10 shards, with the drill's acts on accounts, its damaged frames and its hosts' limits. Only the recorder's dialler had to change. That rig was not kept: each cause has a small test of its own.

| Fault, over nine seeds | Longest lag of a commit | Slowest consumer | An account's return |
|---|---|---|---|
| Kill, power loss, pause, wipe, rolling restart | 2.6 s | 1.6 s | In time |
| Cut off, or deaf | 2.4 s | 2.7 s | In time |
| **Mute:** it hears, and cannot send | 3.7 s | **7.3 s** | **6.5 s** |
| **A node that is not the reader loses the relay** | 3.4 s | 0.1 s | **15 s** |
| The other half breaks | 2.9 s | 2.3 s | In time |

Most of a commit's 3.7 s is a repair at a slow host: 1 s for the election, 1.05 s for the old owner's permits to lapse, and 1.15 s until the host is sure to have room.

## A mute node kept its consumers

A feed ends when no shard has answered its node for 2.5 s. Tails of distant shards later came in streams, and their messages counted as answers. But a stream needs no request, so a mute node went on getting them.
Its consumers left only when it called itself unready, after 5 s and 2 s more.

Now only answers to requests count. A node whose shards are all streamed makes none, so after a quiet second it opens a short stream to each peer. The slowest consumer fell from between 4.3 and 7.3 s, in four such faults, to 3.0 s in one.
A run on separate machines once had a consumer 5.6 s late on a node that was cut off, which may have been this.

We did not end a connection whose shards fail to open. Opening takes a commit, so under overload no consumer would ever get in.

## Only the reader noticed that it had lost the relay

A node judged its way to a relay by the stream, which one node reads for all. But every leader asks the relay before it shows a suspended account again, and waits 15 s for a silent one.
Unanswered questions now prompt the same check, so the node is found unfit, and its successor asks.

## A surge of first loads

The `full` consumer was up to 16 s late just after the traffic, when the hosts lift their limits.

A consumer that has every repo is granted those still to come, and a grant cannot be taken back. Grants doubled while half of one lasted under 2 s, and were halved only above 8 s.
That measures the hosts' pace, not the consumer's. By arithmetic, at 110 loads a second it leaves 8 to 32 repos granted in each of 64 shards. In a surge they are all loaded at once, ahead of every later live change.

| Option | Verdict |
|---|---|
| Size those grants for a shorter time | More Raft entries for every consumer, also the thousands that take a few bytes of a repo |
| Size all shards' grants together | It only removes the noise. The pace measured is still the hosts'. |
| **Bound them in bytes:** 16 MB over all shards, by the mean size of the repos sent so far | Light consumers keep their large grants. A heavy one falls behind in load numbers, where grants follow its own pace. |

Shards also took turns strictly in a ring, so one with an unlucky grant of 32 needed 32 rounds. Every other turn now goes to the shard that is furthest behind. Giving it all of them would let a few shards with a long backlog starve the rest.
The two changes were not timed apart.

These runs had 32 cores to themselves, at 15,000 commits/s: one node for 15 s, growth to five for 30 s, and 20 s of the surge. The builds took turns, on seeds 80201 to 80203.

| Longest, in three runs | b3419a2a | With the three fixes |
|---|---|---|
| The `full` consumer, in the growth and the surge | **7.6**, 1.2, 1.0 s | 1.0, 0.7, 0.7 s |
| The same, before the growth | 1.5, 0.8, 0.8 s | 0.3, 0.6, 0.4 s |
| A commit, in the growth | 2.2, 2.0, **5.2 s** | 1.3, 1.5, 1.8 s |

None of the fixes is about commits, so the last row may differ by chance. Its 5.2 s was one commit of a repo whose first load had been fetched as the growth began, and was then lost, probably with a lead.
It was fetched again 5 s later. The judge times a repo from its first export, and the mirror lets first loads wait while replicas are strained. That is not changed.
