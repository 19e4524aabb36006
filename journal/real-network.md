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
| A hidden count of 200 was learnt as 40, or as 140, and stayed so for minutes | A busy machine; seed 7101 | In part; see "Refusals and a low count" for the rest |
| Questions about junk identities took three quarters of a host's allowance while its last repos waited, so the load took 1.28 times its floor | Seed 7101 | No |
| An export that always lacks a node was taken for a torn one, and asked for ten times in 28 s | The small twin, which is therefore not in `go test` yet | No |
| A slow host went over its stated limit while its own stream was being opened | `TestRealNetworkSeeds`, seed 233, one of 340 | Yes |

After those fixes, on busy cores, no run passed whole. Seed 1 ended exact at 1.09 times its floor with 1.9% repeated, but 0.51% of its requests were refused, against a limit of 0.5%.
Seed 8303 had as many refused, and 117 repos still to load after three minutes.

`kills` ended exact in its one run, with 3.8% repeated, but took 1.74 times its floor against a limit of 1.6. It shared its four cores with another run, and the machine's host was taking a third of them.

## Refusals and a low count

**Refusals.** Seed 8303 had 122 refusals (0.69%) on busy cores, and 54 (0.30%) in a traced run of the same code, which passed. In the trace, 47 of the 54 were the
requests under way when three hosts first reached their true limits. Exports went at three times the stated rate, 122 a second, and a refusal takes a few tenths
of a second to reach the owner. The count is that rate times that delay, so it follows the machine's load.

Until a host has honoured a window, the window is now spread over four fifths of its length, or all but 2 s. Windows of up to 3 s, and hosts of under 17 requests a second, are as before.

| First rate, as a multiple of the stated one | Refused in the model (200 in 10 s, stated as 400, refusals 250 ms late) | 50 in 1 s with slow pages, where 95% must be used |
|---|---|---|
| 3 | 41 to 43 | Passes |
| 1.5 | 23 | 94.8% |
| 1.25 | Under 21 | 94.98% |
| By the window's length (1.25 at 10 s, 3 at 1 s) | Under 21 | Passes |

The price is that a short job at a host with 6,000 in five minutes goes at 50 a second, where it went at 60.

**The low count.** A listing takes a part of the hidden count and ends. Exports meet the count in the second half of its window, so the host is shut for under 5 s, and the idle route is not refused.
That was taken for an overstated limit on exports alone, at the exports' own share, and such a limit is tested only after 1,000 requests. It is now taken for a hidden count if
the other route had over a sixteenth as much. Of 400 random phases in the model, 83 used under 87.5% of the allowance before, and none after.
The real run that stayed at 147 was not traced, so this cause is inferred from the model.

The first guess was that a refusal overtakes the other route's replies. Forty seeds of that learnt the right count, and so did 800 in which the count was met early in its window.
Applied to windows of 1 s too, the new rule cost a host whose limit really is overstated a tenth of its allowance, so it needs a window of over 5 s.

With both changes, seed 8303 passed its one run, on cores that it shared with tests: 38 refusals (0.22%), 1.07 times its floor and 3.1% repeated.
An earlier run with a multiple of 1.25 was stopped after a minute, at 48 refusals.

**An export that always lacks a block.** Tried and not kept: note the revision at which `since` showed no write, and leave `since` out while a retry has that revision and no commit waits.
The worst repo of the small twin went from ten requests to seven, but the host's repeated work only from 5.9% to 5.6%, in one run on busy cores. So `since` is not the whole cause. The early retries of each malformed repo are the next suspect.

## Wrong guesses

- An empty repo without its tree node was called malformed, and the mirror loaded it. The mirror was right: that node is known without being sent.
- One run read the relay's list once, so that became a limit. But the list is read every 90 s by design. The limit now belongs to `cursors`, which is shorter than that.
- Hosts' listings looked like a sign of false losses, at 16 readings in a run. With no loss at all they were 10, since spare allowance goes to sweeps. They have no limit.

## On quiet cores, beside 886c3343

beccb078 and 886c3343 ran in turn on 32 AMD EPYC cores, with one simulator. Scenarios ran side by side on separate cores, and shared a disk. Pairs read old / new.

| Scenario (cores) | Seed | Result | Load, s | Refused, % | Other figures |
|---|---|---|---|---|---|
| `real-network` (4), new only | 92141 | pass | 153.7 | 0.27 | 1.025 times the floor, 2.2% repeated |
| | 92142 | pass | 147.4 | 0.13 | 1.023, 0.6% |
| | 92143 | pass | 149.5 | 0.13 | 1.017, 1.0% |
| `stampede` (6) | 92141 | **fail** / pass | 172.7 / 172.8 | 0.18 / 0.26 | 99.2 / 99.1% of the allowance used |
| | 92143 | pass / pass | 172.2 / 172.2 | 0.19 / 0.25 | 99.5 / 99.5% |
| `hidden-count` (6) | 92141 | **fail** / pass | 173.9 / 175.3 | 0.04 / 0.05 | 98.6 / 97.8% |
| | 92143 | pass / pass | 174.0 / 176.1 | 0.21 / 0.05 | 98.5 / 97.3% |
| `misadvertised` (6) | 92141 | **fail** / pass | 172.4 / 172.3 | 0.18 / 0.08 | 99.4 / 99.4% |
| | 92143 | pass / pass | 172.3 / 172.4 | 0.11 / 0.22 | 99.5 / 99.4% |
| `scale/hosts` (28) | 92142 | **fail / fail** | 36.0 / 37.7 | 0 / 0 | 1.80 / 1.47 idle cores; a loss repaired in 58 / 31 s |
| A fifth of it (10) | 92141, 92143 | pass / pass | 10.3 / 10.5; 10.3 / 10.4 | 0 / 0 | |

The old build's stampedes failed on the small hosts' overrun, at 10.7 to 11.5 s against 10. Both builds miss `scale/hosts`' limit on idle cores.
Two more pairs of the fifth skipped the restart, and so failed on `ready_s`; they loaded in 10.2 to 10.3 s on both builds. So the 38 s against 28 s of `slow-hosts.md` came from a busy machine.
A hidden count now costs about 1% of the allowance more.
