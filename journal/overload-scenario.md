# Offering more than the nodes can apply

**Problem.** "150% of what the nodes can apply" differs with every machine and build, and a fixed rate would flatter a slow build.

| Option | Verdict |
|---|---|
| A rate in the file | Wrong on any other machine |
| Steps of rising rate, then 1.5 times the last that held | Not built. Nodes batch more under a backlog, so their best rate may come only during the overload, which would then be less than 150%. |
| Always offer 1.5 times the best rate so far | Built. It is its own search, and follows the nodes upward. |

The schedule stays the seed's, and only its speed changes. A window counts when the nodes were behind throughout it, by more than a second of their best rate.

The best rate was first taken over 5 s, like the others. On busy cores one such window gave 11,500 commits/s, where the nodes held about 5,000, probably in a rush on the feed after a stall.
Half of that "best" was more than they could apply, so they never caught up. It is now taken over 10 s. The scenario still needs cores that nothing else uses.

## Relays in turn

Commits were once 12 s late when one relay's socket had been silent for half a minute and the other relay went down. One silent connection does not do that on 886c3343: it is replaced after 3 s, and lag stayed under 0.3 s.
It does when the relay's new connections are silent too, for 23 s. The wait before each next try doubles, the second relay's fall does not cut it short, and commits were 12.5 s late.

**Fix.** A connection that has not repeated the frame at the cursor has shown nothing. On a relay that has been busy it is now replaced every 3 s, which is how often one that is down is tried. The wait still doubles on a relay that answers and is only quiet.
`relay/in-turn` then passed on four shared cores, with at most 1.8 s of lag (one run).
Cutting the wait short when another relay fails was not built: it would miss a first relay that recovers after the second has gone.

## What no longer reacts to a backlog

| Before | Now |
|---|---|
| A node borrowed the stream once its connection had been down or silent while a peer's was not. A starved reader that the relay had dropped looked just like that. | A new connection must first fail to bring, within a second, the frame that the peer has just had. |
| A change of source dropped the ring, unless a shard's read won a race with the cancellation. It mostly did, so the new test passes on the old code too. | Each shard empties its part first. |
| A reader that fell behind offered its job to any node whose trial was faster. | Not while its own shards are behind. |
| Timeouts on the stream ran on timers, which jump Go's run queue, while the reader waited in it. | They yield first, and start again after the process was stopped. |
| A host's stream opened when its commits stopped or came late, unless the *owner's* shards were slow. | Nodes say in their reports that they are behind, and a stop of the process counts as that. |

[Fitness](fitness.md#busy-is-not-broken) and [the planner](relief.md#replaced-leads-leave-a-node-that-is-behind) have the rest.

## It still fails

One run of each build, side by side on 16 cores each. The host withheld about a fifth of the CPU, so the rates are rough. Both met the deadline of 290 s before they had caught up after the stop.

| | 886c3343 | With the above, and the live pool |
|---|---|---|
| Best rate, commits/s | 11,100 | 7,700 |
| Worst 5 s as a share of it: at 150%, after that, after the stop | 0.49, 0.37, 0.27 | 0.41, 0.38, 0.28 |
| Verdicts of unfit; borrowings; leads moved for relief | 8; 2; 12 | 0; 0; 3 |
| Elections; hosts' streams open, sampled every 8 s | Not counted | 0; 0 |

So the reactions are gone, and **they were not what holds throughput down,** as the review's trial had hinted. Up to the first move, no frame was read twice, and the three nodes applied 1,400 to 2,700 commits/s each, rising and falling together.
They used 4.2 to 4.7 of their 6 cores while 20 s behind. Where they waited is untraced, and so is the lower best rate.

The run also showed a fault of the new planner. The first node to catch up took three leads in three seconds, before its load showed. After the stop it led eight shards and stayed 28 s behind, beside two idle peers that counted as relieved and so took nothing.
Such moves are now 3 s apart, and a relieved node takes leads from one that is behind and has two more. Only the planner's model has run since.

A scaled-down run on four cores says nothing about goodput, since the simulator alone needs a core and a half.

With the scheduler (d3119853), one run on a machine that other work kept about three quarters busy: the best rate was 22,800 commits/s, and the worst 5 s had 0.73, 0.45 and 0.57 of it. The nodes used 5.2 to 5.3 of their 6 cores, and no repo needed a repair.
The other work began during the run and shared those cores, so this neither shows nor rules out a fault of ours.

## The drill at full size

`faults` ran once on d3119853, at 15,000 commits/s, with a load average of 30 to 100 from other work. **It failed.** No record or count was wrong, and every repo matched in the end.

| Flag | What it was |
|---|---|
| Lag | Within 5 s while healthy, and for the pause, the slow disk and the full disk. It reached 6 to 14 s in growth, the power cut, the kill and the cuts, and 64 to 94 s from the old disk on. |
| Four searches lacked a post | Each account had been hidden, and was due back 7 to 48 s before. That is the lag again. |
| 27,455 of Tap's events "first came after a later revision" | The two that were traced were repeats, under new ids after an erasure, 144 and 197 s after they had last come. The judge allows 100 s. |

Tap's client was behind from its first load, and its saved position hardly moved in nine minutes: each move of the hub sent all of that again, and held it anew. It reached 92% of the drill's short log.

## Rehearsals of the drill

Five nodes and the recorder on four cores, which they filled at 600 commits/s. Both runs failed, and were late before any fault too.

- **`gray`**, four steps: the longest lags were 4.5 s (disk), 6.8 s (lossy, all in repairs), 11.8 s (cpu) and 5.5 s (reader-cpu). The starved node was found only after 10 s. Its late timers cannot add up to more than a second,
  and those of its crowded peers, times three, probably came near that. The measure is now the median lateness, which crowding hardly raises. Over 20 naps that took 4.4 s in one run, so it is now over 10, which has not been rehearsed.
- **`procedures`** at 300 commits/s: up to 9.0 s in the drain. The export of the exclusions had not ended when the other nodes stopped, 2 s after it began; why is untraced. Its node stayed up, so the restore was rightly refused, and the rest of the record is of a new cluster.
