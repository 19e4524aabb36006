# Finds: sealed starts and seats, on the real programs

`growth-record.patch` turns `verify/checker` of `last-cases.tar.gz` into the recorder that was used, and adds the stories (`seals.py`, which needs `internal/cluster/cases/lib.py` and a `/dev/shm` of its own).
All ran on four cores of a machine with a load of 170 to 470, several at a time. **So the times say nothing about the product,** and "within 5 s" was not judged.

| Build | |
|---|---|
| A | c27f30ea, with the first seals |
| B | f0c6d604 |
| C | B and later work, with the fixes of record-1 and record-2. Later changes to status's advice and to `live` were in no recorded run. |

## Bugs

| | What happened | Cause | State |
|---|---|---|---|
| record-1 | **One old disk lost 24 of 24 confirmed orders.** A running node's files were copied with its seal, as a backup of a pod's volumes does, and put back while one peer was down and the other behind (`seals.py filecopy2`). | The copied seal matched the copied disk, and the peers had met no later run. | Fixed: no copy of the file is a seal. The story then waited, and lost nothing. |
| record-2 | `live` stayed true for 52 s after the relay's last event, while nodes restarted. | A start found the relay's last event, and took it for a new one. | Fixed (`TestARestartIsNoNewEvent`). |
| record-3 | `live` was true for 4 s while 29 repos were 100 s behind, just after a stop. | Lateness was measured at the relay's connection, and not where a shard reads again. | Reported, and `Stats.Replaying` is to cure it. Not run again. |
| record-4 | `live` was true up to 44 s after the last event anywhere, while a backlog was applied. | By reading: with a host's own stream open, any applied commit counts as a flow of events. A reader that is catching up after a cut counts too. | Open. It needs the arrival times of hosts' frames, which the nodes do not report. |
| record-5 | **A wipe beside another node's reboot stops every shard until `trust-disk`, though all nodes are up** and one disk of three was lost. So does a wipe during a power cut of all. | A node without a seal may be on an old disk, which would make two. | Open, by design. A fix passed [the later runs](#runs-with-a-reboot-beside-a-wipe), but lost writes beside an old disk, and was reverted (`../sealed-starts.md`). |
| record-6 | Status says "start it" of an address where an empty node waits for a seat. With `--replicas 1` it offers `trust-disk` for a wiped copy, which only `recover` cures. | | Reported; not run again. |

## Changes to the recorder and the checker

- Each node has its own seals. A reboot is a kill that deletes them. An old or empty disk comes with the latest seal, with none, or with the one copied beside it.
- A restart may now overlap a wipe. A second disk is still harmed only once the cluster is balanced, so a run has just one to six such faults.
- **Tap's end is judged later, and for every repo.** The first five runs flagged Tap: they ended 12 s after the mirror had settled, and Tap now holds a record's next event for 33 s after a repeat. A run now ends after 38 s of silence on Tap, and the exemption for repos that were still busy is gone. No run has flagged Tap since.
  The holds do add up: with a fault every few seconds, a delete from the run's fifth second came after 160 s, and Tap fell silent 70 to 105 s after the last fault.
- From r08 on the readers ask a third as often, since the cores were full.
- A commit counts as streamed only once the earlier ones have shown, and Jetstream need not replay the accounts of a host that was hidden.

## Recorded runs

Each has 120 repos, 8 shards, 40 commits/s, orders, readers and ten consumers, with unseeded random faults, two at a time.
"Tap" is the early judgement above. `live` is record-2, -3 or -4. RATE-8 is 16 or 17 requests in 4.75 s at a host limited to 15 in 5 s. Those looked at began with a gap in the even pace and then a bunch, which fits a delay on the way, but that is not proven.
JET-2 and VOTE-2 are explained below. No run lost a write or needed an operator.

| Run | Build | Nodes | Settings | Commits | Faults | Flags |
|---|---|---|---|---|---|---|
| r01 | A | 3 |  | 4,404 | 4 cut, 1 kill, 2 longcut, 4 longpause, 2 oneway, 1 pause, 2 term, 1 wipe | Tap |
| r02 | A | 4 |  | 4,440 | 4 cut, 4 kill, 4 killall, 3 longcut, 2 longpause, 1 old, 1 oneway, 2 pause, 4 term, 1 wipe | Tap |
| r03 | A | 3 |  | 4,315 | 7 kill, 5 longpause, 2 term, 1 wipe | Tap, `live` |
| r04 | A | 6 | `-zones 3` | 4,371 | 3 kill, 1 longcut, 2 longpause, 2 oneway, 2 pause, 4 term, 1 wipe, 2 zone | Tap |
| r05 | A | 3 |  | 4,412 | 4 cut, 3 kill, 3 killall, 3 longcut, 1 old, 2 pause, 1 reboot, 3 rebootall, 1 split, 1 term, 1 wipe | none |
| r06 | B | 5 |  | 4,346 | 3 cut, 4 kill, 3 longcut, 2 pause, 1 split, 3 term, 3 wipe | `live` |
| r07 | B | 4 |  | 4,434 | 11 kill, 3 longpause, 1 old, 4 term, 1 wipe | none |
| r08 | B | 3 |  | 4,460 | 3 deaf, 4 drain, 5 kill, 3 mute, 5 oneway, 2 pair, 2 stutter, 6 term, 1 wipe | none |
| r09 | B | 4 |  | 4,329 | 3 cut, 3 drain, 1 old, 3 pause, 3 term, 1 wipe | none |
| r10 | B | 5 |  | 4,532 | 7 kill, 4 longpause, 3 term, 1 wipe | none |
| r11 | B | 3 |  | 4,516 | 1 cut, 7 kill, 1 killall, 2 longcut, 1 longpause, 1 old, 1 oneway, 4 pause, 4 term, 1 wipe | none |
| r12 | B | 6 |  | 4,401 | 2 cut, 2 kill, 3 longcut, 1 pause, 4 split, 4 term, 1 wipe | none |
| f01 | C | 3 |  | 3,521 | 2 cut, 4 kill, 1 killall, 2 longcut, 1 old, 4 pause, 4 term, 1 wipe | none |
| f02 | C | 3 |  | 3,685 | 7 kill, 1 old, 2 pause, 7 term, 1 wipe | none |
| f03 | C | 4 | `--dead-after=10s` | 3,659 | 1 cut, 6 kill, 1 killall, 1 longpause, 3 oneway, 3 term, 1 wipe | `live` |
| f04 | C | 3 |  | 3,635 | 2 cut, 4 kill, 1 old, 1 pause, 2 reboot, 1 rebootall, 2 split, 3 term | none |
| f05 | C | 5 | `--replicas=5` | 3,697 | 5 kill, 1 killall, 3 longcut, 1 old, 4 oneway, 1 pause, 2 term | none |
| f06 | C | 3 | `--dead-after=10s` | 3,541 | 4 kill, 5 longcut, 1 pause, 2 term, 1 wipe | none |
| f07 | C | 4 |  | 3,735 | 6 kill, 1 old, 4 pause, 5 term | none |
| f08 | C | 3 |  | 3,680 | 3 deaf, 3 drain, 2 kill, 4 mute, 1 old, 3 oneway, 2 stutter, 1 term | none |
| f09 | C | 6 | `-zones 3` | 3,644 | 3 cut, 4 kill, 2 term, 1 wipe, 4 zone | none |
| f10 | C | 3 |  | 3,681 | 6 kill, 1 old, 5 pause, 3 term, 1 wipe | none |
| f11 | C | 4 |  | 3,583 | 1 cut, 2 drain, 5 kill, 1 old, 1 pause, 3 reboot, 3 term | none |
| f12 | C | 3 |  | 3,645 | 3 cut, 2 killall, 1 old, 3 reboot, 1 split, 3 term, 1 wipe | none |
| f13 | C | 5 |  | 3,681 | 3 cut, 1 kill, 1 killall, 3 pause, 3 split, 1 term, 3 wipe | none |
| f14 | C | 3 | `--dead-after=10s` | 3,659 | 6 kill, 2 longcut, 1 old, 3 pause, 3 term, 1 wipe | none |
| f15 | C | 4 |  | 3,704 | 1 cut, 2 kill, 2 killall, 2 old, 2 pause, 3 reboot, 3 rebootall, 4 term, 1 wipe | none |
| f16 | C | 3 |  | 3,644 | 9 cut, 8 kill, 2 old | none |
| f17 | C | 6 | `-zones 3 --dead-after=10s` | 3,585 | 5 kill, 1 old, 1 pause, 7 term, 2 zone | RATE-8 |
| f18 | C | 3 |  | 3,684 | 2 kill, 3 longcut, 4 oneway, 2 pause, 2 wipe | RATE-8 |
| f19 | C | 4 |  | 3,592 | 1 cut, 4 kill, 2 killall, 4 longdrain, 1 remove, 5 term | RATE-8 |
| f20 | C | 3 |  | 3,646 | 8 kill, 6 old, 7 oneway, 8 reboot | none |
| forget | B | 3 | `-overlap 1` | 4,520 | 3 forget | none |
| up-pair | A | 3 |  | 4,003 | 2 kill, 8 term | Tap |
| up-pairback | B | 4 |  | 4,065 | 2 kill, 11 term | `live` |
| up-pairdead | B | 3 |  | 4,049 | 2 kill, 7 term | `live` |
| up-plain | A | 3 |  | 4,012 | 1 kill, 12 term | VOTE-2, `live` |
| up2-pair | C | 3 |  | 7,149 | 12 cut, 9 kill, 19 term, 1 wipe | none |
| backlog | C | 3 |  | 3,725 | 6 cut, 2 kill, 1 old, 5 pause, 4 term | JET-2, RATE-8, `live` |

**The control fails, as it must** (`-faults forget -rash`, build A): 26 stale revisions, 16 reads of hidden accounts, and more.
Its third node then returned with its data, which the guide forbids. It found its replicas damaged, and two nodes panicked on a negative count of waiting commits, so the run was ended by hand.

## Upgrades from 886c3343

The runs `up-` roll forward, back and forward again, raise the version, and then kill a node 2 s after another. In the `pair` runs a node is down from before the roll, so 6 or 8 shards have two voters throughout. It returns on the old program, or empty (`pairdead`).
None gave a wrong record or needed an operator. In the first four the traffic ended before the raise, which `up2-pair` makes up for.
`up-plain`'s one stop was the probe's: it gave each order 3 s, orders about a host took up to 9 s on those cores, and commits were never more than 8 s late.

## Runs with a reboot beside a wipe

These had the fix that was later reverted, so today each `wipereboot` would need `trust-disk`. They were made by its author, three or four at a time on four cores. `wipereboot` ends two nodes at one moment: one returns empty, and the other without its seal. Reboots are no longer held back after a wipe.
The `g` runs have 90 s of faults. The `u` runs upgrade from 886c3343, with traffic through the raise; `pair` and `pairdead` have groups of two voters during the roll. None lost a write or needed an operator.

| Run | Nodes | Settings | Commits | Faults | Flags |
|---|---|---|---|---|---|
| g01 | 3 |  | 3,251 | 3 cut, 1 kill, 3 longcut, 2 pause, 1 reboot, 1 term, 1 wipereboot | JET-4 |
| g02 | 5 | `--replicas=5` | 3,256 | 3 cut, 2 longcut, 1 pause, 2 reboot, 2 rebootall, 1 term, 1 wipereboot | CLU-4, RATE-8 |
| g03 | 4 |  | 3,383 | 1 cut, 2 kill, 1 longcut, 1 oneway, 3 pause, 1 reboot, 1 rebootall, 1 term, 2 wipereboot | none |
| g04 | 3 |  | 3,276 | 2 cut, 2 longcut, 4 reboot, 2 wipereboot | none |
| g05 | 6 | `-zones 3` | 3,159 | 3 cut, 1 kill, 1 longcut, 1 pause, 1 reboot, 1 rebootall, 2 term, 1 wipe, 2 wipereboot, 2 zone | RATE-8 |
| g06 | 3 | `--dead-after=10s` | 3,467 | 1 cut, 3 kill, 4 longcut, 1 longpause, 2 oneway, 1 pause, 1 reboot, 1 term, 2 wipereboot | none |
| g07 | 3 |  | 3,330 | 1 cut, 2 longcut, 2 pause, 4 reboot, 4 term, 2 wipereboot | none |
| g08 | 4 |  | 3,353 | 1 cut, 4 drain, 3 longcut, 2 old, 3 reboot, 4 wipereboot | RATE-8 |
| g09 | 3 |  | 3,293 | 5 kill, 4 longpause, 4 old, 1 wipereboot | none |
| g10 | 5 |  | 3,308 | 1 kill, 3 longcut, 1 oneway, 6 reboot, 2 rebootall, 1 split, 1 wipereboot | none |
| g11 | 3 |  | 3,281 | 2 cut, 1 kill, 2 longcut, 2 oneway, 1 pause, 5 reboot, 1 term, 1 wipe, 1 wipereboot | none |
| g12 | 4 | `--dead-after=10s` | 3,356 | 4 longcut, 1 longpause, 1 old, 2 reboot, 1 wipereboot | none |
| g13 | 3 |  | 3,282 | 1 old, 7 oneway, 6 rebootall, 2 wipereboot | none |
| g14 | 3 |  | 3,306 | 1 cut, 2 longcut, 2 oneway, 3 pause, 2 reboot, 2 term, 1 wipe | none |
| g15 | 5 | `--replicas=5` | 3,286 | 6 longcut, 1 old, 1 reboot, 3 split | none |
| g16 | 3 |  | 3,327 | 2 kill, 3 longcut, 1 old, 4 oneway, 1 pause, 1 rebootall | none |
| g17 | 3 |  | 3,288 | 4 cut, 7 kill, 3 old, 4 reboot | none |
| u01 | 3 | `-upgrade pair` | 6,052 | 1 cut, 3 kill, 1 pause, 3 reboot, 8 term, 1 wipereboot | none |
| u02 | 3 | `-upgrade plain` | 5,984 | 2 kill, 2 longcut, 1 oneway, 3 reboot, 1 rebootall, 12 term, 1 wipereboot | none |
| u03 | 4 | `-upgrade pairdead` | 5,929 | 2 cut, 6 kill, 1 longcut, 1 old, 4 oneway, 1 pause, 3 reboot, 1 rebootall, 13 term, 1 wipe, 2 wipereboot | none |

JET-4 was the checker's: it found the close code 1008 in the port 41008. That is mended, and the record then passes. CLU-4 is right for five copies, and the checker's exemption missed the way the flag was written. RATE-8 is as above, 16 requests for 15, and still unexplained.

The checker's three earlier changes were read. Tap is judged later, but for every repo. Waiting for earlier commits only moves a deadline. The exemption for a hidden host is wider than its reason: it covers that host's accounts for the whole run, so a missed Jetstream event of theirs would pass.

The group `voters`, K120 and K121 ran once beside three recorded runs, where `stop-restart-term` missed its 5 s with 14 of 16 shards led. Without those runs they then passed five times in a row, with the five of `clone-1` side by side. `stop-pair`'s failure did not recur.

`scenarios/zones.toml` ran once on each side at full size, on 32 cores, before this fix. Both passed. The greatest lag in a fault was 2.20 s, against 2.74 s on 886c3343; outside faults, 0.48 s against 0.43 s.

## Stories that held

- An old disk with its latest seal, none, or a copied one, from a running or a stopped node, in each position: seven runs. Each waited, and lost nothing.
- An empty node takes a seat while the original runs at another address, is restarted there, or returns later with its seal. One of the two stops, and nothing is lost.
- Five copies on nine nodes: a kill 2 s, or a restart 15 s, after a zone fell silent, and the zone then returns empty. Writes went on both times. Two more tries did not form a balanced cluster in 90 s on the full cores. With a reboot in place of the restart, three shards still waited with all nine nodes up, which is record-5.
- 25 crashes in a row while a node is down, and then eight restarts in turn. (On build A two turns missed a probe that gave an order 2 s; with 5 s, on C, none did.) 25 crashes and wipes of a node that is taking its seat.
- A dead node is removed and a new one added, with six kills or wipes meanwhile.
- Each cure that status named, but for record-6: starting the node, `trust-disk`, an empty node in a pair, and `recover`.

## The replaced tests

The copies in `internal/cluster/cases` differ from the originals only in `--dead-after` and the older release's name, and judge as before.
The replaced Go tests that were read (`cluster`, `virtual`, the fault trials of `replica`) are as strict, given the accepted price: a second node that reboots now waits until `--dead-after`. The model's tests were not reviewed.
Two gaps were reported: `TestStatusNamesTheCureIfOnlyTheMembershipGroupWaits` had no successor, and `TestNineNodesChild` starts the zone on its old disks before it wipes them.

## Three old leads

- **Old data from a snapshot with `--replicas 1`** (`seals.py snapshot`): the snapshot alone answers nothing. Beside a peer it serves old data of exactly the two shards whose only copy it holds, and the six others are right or wait. No other node has those writes, so this is the limit of one copy. No alert says so.
- **`live` after 21 silent seconds** is real: record-2 and record-4. The run with a backlog showed the latter.
- **The backlog run's flags:** all 106 missed Jetstream events were of the hidden host's accounts, from the 18 s before the order, when the client was behind. A replay leaves hidden accounts out, so that was the checker's fault. The flag on rankings did not recur.
