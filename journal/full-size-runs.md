# The scenarios at full size

The small twins passed, so these runs were to give figures. They also found a deadlock, two costs that grow with the number
of repos, a wrong metric and a wrong check. The figures are in `docs/performance.md`. Nearly all are single runs, on virtual machines
that differ in speed; there was no time to alternate old and new three times.

## A swapped relay hung the cluster for good

`quiet/swapped` had never been run. After the restart no commit was applied, and the status said only that some shards did not answer.
A shard that meets a new stream asks every host's owner for a sweep before it takes its place there, and an owner started only once its
shard had that place. Now owners start first and only fetches wait. `TestASwappedRelayIsFollowedAndTheGapSwept` hangs on the old code.

## 4M repos

| | Repos/s | Directory lookups |
|---|---|---|
| First run | 5,300 | 3.5M |
| After both changes below, same machines, another seed | 9,000 | 2.3M |

Reading repos' states took 26% of the busiest node's CPU, and 44% on a single node. The states are 1.5 GB and the block cache 128 MB.

- **Sweeps** read every state to find that nothing had changed. A leader now remembers a digest of the row that it expects for
  each repo (`shard/expected.go`). This breaks the rule that memory follows only active repos, by about 30 bytes a repo (arithmetic).
  The alternative at 40M repos is some 80,000 random reads a second for ever.
- **The directory's export** ran slower than the backfill, so nearly every repo cost a lookup as well. I guessed at key decompression.
  A goroutine dump showed instead that each round waited on one goroutine a shard, reading 250 states in turn behind the cache's locks.
  On the first reading, entries now go straight to the repos' queues.

The two went in together, so I cannot say what each gave. What is left is flat: compaction 18%, memtable inserts 12%, state reads 9%,
signatures 7%. The 4M rate is 19% under the 400,000 rate against a limit of 20%, which one pair of runs does not settle.

## Cold restart misses its lookups

200,000 lookups/s leaves 40 µs of all eight cores for each. A `Get` of a 400-byte state costs about 55 µs warm, 45% of it in reading blocks.
A 2 GiB cache gives 320,000/s, but takes 12 s of misses to pass 200,000.
In the scenario the node is also catching up with about 200,000 commits from a cold disk. I did not build the cure, which is
probably a compact identity table held in memory on every replica: followers apply opaque batches, and have no hook to keep one current.

Catching up took 25 s in the second run and 41 s in the first, which also broke `lag_max_s` (15.7 s) and was ready only after 7 s. Both times two nodes
were done in 10 to 15 s and the same third was not. It had 18 shards behind and had opened 17 replays in 14 s. My guess is that leads which
arrive four at a time, each with its own cursor, take turns on the one catch-up connection, and that each turn reads the whole stream for a few shards.
Not confirmed, and not changed.

## A false alarm, and a changed check

The first cold restart reported "a commit was skipped". The seed had drawn one repo for a silent key rotation and, a second later, for an announced one.
Both are a `#sync` over the same tree, and a `#sync` does not name its predecessor, so no mirror could know of the first. The checker now allows exactly
that: every revision passed over was lost, and changed no record. A test shows that it still refuses the neighbouring cases.

## Seeding

A mirror on another machine always has a password, and there was no way to give it; now `--seed-password` does. The first run loaded in 38 s but
failed the checker. The stream had shown commits of a repo not yet loaded, the seed's older copy then landed, and a second snapshot made up the difference. The
records were right. The host has to be asked in that case anyway, so such a copy is now refused. A copy that only a listing shows to be stale still loads.

"100 times faster" holds only for small repos. The host's limit counts requests and the cluster's counts records.

## One machine is too small for `stampede`

Three nodes and the simulator on 8 cores missed `small_host_overrun_s` in four variants of five. The same seed passed all five on
four machines, with a slightly later build and no change aimed at it.

## `chaos` at its full rate

Its faults need the runner to own the nodes, so it ran on one machine of 8 cores. At 3,000 commits/s it passed on two seeds. At 15,000 the nodes fell 20 s behind, the simulator
5.6 s, and the relay dropped slow consumers four times. It failed with 134 violations; the 20 printed were snapshots that fold commits which had come intact.
My guess is that a sweep saw revisions which were still in the socket, where `streamBehind` cannot see them. Not confirmed. A listed revision now waits 15 s after the last frame and not 2, but a second run on
8 cores (0165e25) fell 100 s behind, far past the relay's window, and failed with 4,841 violations of which those read were of the same kind. On 32 cores, seed 1412, the scenario passes as written.

## Data larger than memory

With hosts that set no limit, the node was killed by its 1,500 MiB limit after 5 minutes, at 200,000 records/s and 11.8 GB. Its own memory had grown
from 0.8 to 1.4 GB, in spite of `GOMEMLIMIT=800MiB`, and lag had reached 10 s. I have no profile of it. Memtables and the block cache are outside Go's heap,
and up to six memtables of 64 MB may wait. I took that for backlog under full-speed backfill, and went on with paced hosts.

That was wrong, or not all. Both paced runs were killed too, after 29 and 24 minutes, at 19.9 and 16.7 GB. Memory stayed between 0.6 and 1.1 GB for about 20
minutes, climbed to 1.3 GB over the last five, and then passed 1.55 GB within 30 s. Lag stayed low almost to the end. I had not sampled heap profiles, so I cannot
say whether it was Go's heap, Pebble's own allocations or `malloc` holding on to freed blocks, nor rule out a leak. There was no time for another half hour.
The next run should record heap profiles and Pebble's metrics every 30 s. Until then the target, ten times the memory with the checker's `ok`, is not met.

`data_bytes` fell from 8 GB to 3.8 GB across a restart, which looked like leaked files. It was Pebble's `DiskSpaceUsage`, which forgets blob
files at `Open`. `store.DiskBytes` corrects it.

A later look: two nodes, with no memory limit, each loaded 89M records at full speed beside 2,000 commits/s, sampled every 15 s. Go's heap did not grow with the data.
With the default `malloc` the node's own memory crept from 0.97 to 1.22 GB by 15 GB of data. With `MALLOC_ARENA_MAX=2` and a low trim threshold it stayed between 0.88 and 1.02 GB.
Both fell to 0.6-0.7 GB once the load ended. That is one run each, and points at `malloc` keeping Pebble's freed blocks more than at a leak. The spike was not reproduced.

## Seeds of the small chaos scenario

| Build | Runs | Failed |
|---|---|---|
| Just after `baseline`, `small/chaos` on 3 nodes | 204 | 1: the runner gave two nodes one port, and was fixed |
| 21630f2, `small/chaos` on 3 and on 5 nodes | 72 | 1, below |
| 21630f2, `chaos/snapshots` | 36 | 0 |

`small/chaos --nodes 5 --seed 70031` left one shard without a leader for the three minutes that the runner waits. No answer was wrong. Node 1 was wiped 0.3 s after node 0
had restarted and reported ready. A restarted replica and an empty one are two of three that may not vote, which is the known price of the old-disk rule. What looks wrong is that
`/readyz` passes once each shard has a known leader, and so perhaps before every local replica is trusted again. That was later confirmed and fixed: see [old-disks.md](old-disks.md#when-is-a-restart-over).

## The pass before the release

Pacing, budgets, catch-up and memory had all changed, so every scenario ran again on fresh seeds: some early, to leave time for fixes, and then all at
bb82eef. The variations of `resync-race` ran twice, at 21261c6 and 79f7a2d, and passed both times. Each figure is still one run.

**A pass that was a fault.** `accounts`, seed 9121, fetched one repo 15 times against a limit of 15, and did so again on the same seed. The evidence showed a fetch every
four seconds with no backoff. On a lax host only some commits cannot be proven, and a fetch left one strike, which any sound commit forgave after 2 s. So the worst repo
was not the busiest, but one whose bad commits came just too rarely, and it would have been fetched 20,000 times a day. An unproven commit now starts the backoff at two strikes.
The seed gives 8, and a fresh one 9. Slower forgiveness for every repo was the other choice; I did not try it, since it would delay the repair of lost commits on strict hosts.

**`quiet/long-listing`** took 594 s and 579 s. The pages take 560 s, 30 repairs 15 s, and noticing the quiet 3.5 s, so there is little left to gain.

**A starved machine says little.** Beside other work, at loads of 100 to 240, three variants of `stampede` missed their limits, and `resync-race/deactivated` had a lag of 8.3 s while
the simulator itself was 7.9 s late. All four then passed on machines of their own, on other seeds. `chaos` (79f7a2d, seed 9701) started on 18 cores that were nearly idle, with a lag of 2 to 5 s.
Other work then took them, until at one look its four nodes had 3.8 cores in all. They fell 110 s behind and applied almost no commit singly, and I stopped the run with no verdict.
With all 32 cores free, the same seed passed at 3af1505: 2.66M commits, lag at most 0.17 s, and 2.5 s in a fault. A `cold-restart` begun
beside other work (seed 9601) loaded only 1,600 repos/s, and was stopped long before its kill.

**4M repos load 33% slower than 400,000,** where it was 19%. The smaller run gained (10,400 to 12,100 repos/s) and the larger did not (8,400 to 8,100). One machine was slower, had
also started late, and worked on for 100 s after the others were done: leads are spread by count, not by speed. That is not all of it, since the rate was about 9,000 while all three
were busy. Other machines gave 10,900 and 9,400, on two builds and with `cold-restart` as the larger run, which is 14%. I took no profile; [scale-up.md](scale-up.md) has a later one.

**`cold-restart`** went from 46,000 lookups/s to 180,000, still a miss: see [identity-lookups.md](identity-lookups.md#at-full-size).
