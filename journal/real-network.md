# A scenario for the real network

**Problem.** The mirror has never met the public network. A review found six differences between that and the simulator, each with a case of its own.
Six cases fix six examples. We wanted the kinds, together, and judged by the checker that judges everything else.

## What is modelled

| Thing | Model | What we could not know |
|---|---|---|
| A slow host | A time to build each export, a number of workers, and a queue that does not notice who has left | That a real one has one worker. A bridge's author reports about 1 s for 1,000 records. |
| Oversized records | 1.1 MB with its frame, which today's relay would pass, and 6 MB without | No real one has been reported. |
| `#cursor` | Sent to a consumer that has caught up, and never replayed | Its form |
| ML-DSA | Noise of the announced lengths | How commits will be signed |
| Malformed exports | The same block is always missing, wrong or short | What was wrong with the 17,000 real ones |

## Two figures

**The least time** is the longest of the hosts' floors: requests over the limit, or work over the workers, or the longest single export.
It ignores that a mirror cannot know which export is the long one, and might ask for it last. So the bridge's work plus its longest export must fit within the floor that another host sets.
With sizes drawn freely, a blameless mirror could have scored 1.4. The floor used to count inactive repos, which need no export, and now does not.

**Repeated work** counts an export as owed if it is the repo's first, or if the run gave cause since the last: a damaged commit, an account event, a spoiled export, a failing relay or a node's fault.
Counting only abandoned requests was simpler, but would have missed a mirror that asks again and again for what can never load. That is just what it found.

## On 886c3343

Floats break the feed's check within seconds, which ends the run. With `detail = "ops"` it goes on, and after four minutes:

| | |
|---|---|
| Repos that differ from their hosts | 23, among them both slow exports of the bridge, ten on the host with one worker, and those with an oversized record |
| Repeated work on the worst host | 128% |
| Fetches under an ML-DSA key | 13 |
| Readings of the relay's list in `cursors` | 9, where one is due |

## What it found in the fixes

| Fault | Shown by | Fixed |
|---|---|---|
| A hidden count of 200 was learnt as 40, or as 140, and stayed so for minutes | A busy machine; seed 7101 | In part: seed 8303 still stayed near 147 for 80 s |
| Questions about junk identities took three quarters of a host's allowance while its last repos waited, so the load took 1.28 times its floor | Seed 7101 | No |
| An export that always lacks a node was taken for a torn one, and asked for ten times in 28 s | The small twin, which is therefore not in `go test` yet | No |
| A slow host went over its stated limit while its own stream was being opened | `TestRealNetworkSeeds`, seed 233, one of 340 | Yes |

After those fixes, on busy cores, no run has passed whole. Seed 1 ended exact at 1.09 times its floor with 1.9% repeated, but 0.51% of its requests were refused, against a limit of 0.5%.
Seed 8303 had as many refused, and 117 repos still to load after three minutes.

`kills` ended exact in its one run, with 3.8% repeated, but took 1.74 times its floor against a limit of 1.6. It shared its four cores with another run, and the machine's host was taking a third of them.

## Wrong guesses

- An empty repo without its tree node was called malformed, and the mirror loaded it. The mirror was right: that node is known without being sent.
- One run read the relay's list once, so that became a limit. But the list is read every 90 s by design. The limit now belongs to `cursors`, which is shorter than that.
- Hosts' listings looked like a sign of false losses, at 16 readings in a run. With no loss at all they were 10, since spare allowance goes to sweeps. They have no limit.
