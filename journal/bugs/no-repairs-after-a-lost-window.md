# A mirror that had outrun the relay's window repaired nothing for 170 s

**Found by** one run of an older build on an overloaded machine, whose logs were not kept ([several-relays](../several-relays.md), K17). **It did not reproduce.**

**The attempt.** Three real nodes of one thread shared three cores with the simulator, which offered 30,000 commits a second for 15 s on 1,000 repos. In five of eight runs the nodes were also frozen for two thirds of each second. Each node's count of repairs was read every few seconds.

| Relay's window | Runs | First repairs, from the start of the run | Last repair |
|---|---|---|---|
| 40 MB | 4 | by 21 to 27 s | by 29 to 56 s |
| 400 MB, as then | 2 | by 23 and 49 s | by 32 and 57 s |
| 40 MB, and an old cursor is refused with an error or by hanging up | 2 | by 22 and 32 s | by 38 and 42 s |

Every run lost events, repaired at least 1,000 times and came to its verdict within 75 s. As then, the checker failed each for snapshots that fold commits, since it does not excuse an outrun window.

**A possible cause, not shown.** A revision that only a listing gives is not fetched while the stream replays (`actor.followHint`), so a repo whose frames were all lost waits until the mirror has caught up.
That fits the frozen run with the large window, which began its repairs only as the freezing ended. It is a delay under overload, and ends with it.

**No fix and no new test.** `scenarios/small/quiet.toml` covers an expired window without the overload.
