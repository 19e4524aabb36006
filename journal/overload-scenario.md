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
