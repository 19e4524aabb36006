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

## The whole timelines

`faults` (seed 7107) and `procedures` (11495) ran at 2a6b1dab, at full load, with `--settle=120s`. **Both failed.** They had 26 cores, which were full from the first minute or so.
The median lag with no fault was 0.25 s in `faults`, against 0.05 s on 32 quiet cores. No record or count was wrong, and `faults` matched the network 59 s after its traffic.

| Step | Longest lag | Slowest consumer | What is known |
|---|---|---|---|
| Growth to five | **13.2 s** | **19.1 s** | The directory got no lookup for about 6 s. Not traced further. |
| Healthy, 10 s | 1.8 s | **15.0 s** | Probably its last changes, held by the next fault |
| Power loss on one | **16.2 s** | **14.9 s** | The growth had not ended. Two shards had only two voters, and stopped. |
| Kill, pause, cut, mute, deaf, slow disk | 2.4 to 4.4 s | 2.1 to 4.7 s | |
| Full disk | **5.7 s** | **5.8 s** | Not traced |
| Old disk | 2.9 s | **15.3 s** | Not traced |
| Wiped disk | **29 s** | **61 s** | The node with the old disk still had 20 copies catching up, and two shards had no leader. |
| Cloned disk | **54 s** | **71 s** | The wiped node was not rebuilt. Seven groups had only two voters, and stopped. |
| From 68 s after all had lost power | 3.4 s | **32 s** | The `full` consumer had not caught up. |
| Rolling restart, a lost machine, a backup's first 45 s | 1.8 to 2.1 s | 1.4 to 2.6 s | The backup took 91 s. |
| The replacement's rebuild, beside that backup | **8.8 s** | **38 s** | |
| Drain, removal, rejoining | **Never caught up** | **55 s** | The machine's host withheld 3 to 5 cores from the drain on. |

So the worst lags in `faults` are second faults: with no CPU to spare, recovery outlasts a step. Whether 32 cores would pass is not known.

Two things in `procedures` are the mirror's own, and open.

- **Under an overload that all nodes share, verdicts go round.** Nodes were found unfit 14 times in 83 s, mostly for applying commits late. Each handed its leads to peers that had no room either. We have not measured how much that deepens the overload.
- **An empty node that has heard of an old cluster keeps waiting for it.** The export of the exclusions hung for 15 s and failed, so one old node still ran as the wiped ones started. One of those waited for that cluster for five minutes after its last node had been wiped, and the others waited for that one to found theirs. So the restore never began. The drill should not start a node before all have stopped.

The smaller runs shared six cores with compilers and with each other: `chain` (80101), `gap` (80102) and `gray` (80103) at 3de6d386, and `zones` (80104) at 4a2b3376. `chain` is the first drill to pass the judge's present rule for restores.
`gray` had a median lag of up to 0.5 s at a thirtieth of the load. It also broke the rule for counts 61 times. Judged again with 20 s in place of 5, only to find the cause, it broke no rule, so those counts only lacked accounts that returned late.
