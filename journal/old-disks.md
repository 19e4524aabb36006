# Every restart is treated as an old disk

**Problem.** Raft is safe only if nodes remember. With three replicas: A and B commit a write while C is
down, B comes back from yesterday's copy, A is out of reach, and B and C elect a leader without the
write. Nothing on B's disk can show this, and a marker of clean shutdown is copied along with the rest.
With the check removed, 9 of 16 fault seeds lose an acknowledged write.

The rule is in `internal/replica/doubt.go`. Working it out turned up five things that the short version,
"do not vote until caught up", misses.

1. **Not voting is not enough.** A replica that merely acknowledges entries or heartbeats can give a
   deposed leader its quorum back. So it steps no message at all until it has heard.
2. **Catching up from "a leader elected without it" is not enough either.** That leader may have been
   replaced since, with the forgotten vote. The leader has to confirm its lead after the question, without
   the asker. With three voters this needs both others, so it helps only with five, or for a learner.
   Leases would avoid the wait, but a paused process defeats them.
3. **The heartbeat panic has a silent twin.** If the old log is shorter than the leader believes, Raft
   panics. If it is as long but holds a tail from an older term, Raft commits the wrong entries and says
   nothing. A heartbeat's commit index now counts only as far as the replica can prove that it matches.
4. **The leader never lowers its record of a follower.** The library has no way to. The follower says
   that it forgot, and the leader starts a new term.
5. **An old disk has old members.** A copy from when the node was alone would elect itself. Answers carry
   the members, the latest set is the one to hear, and the nodes at the join addresses are asked too.
   Every change of voters is joint, so some old voter knows of the new ones.

**The price** is that one dead node of three and a restart of a second stop the shard until the first
returns or an operator overrides. I found no way round it without trusting either the disk or a clock. The wait now applies only [soon after the loss](absent-votes.md).

**Evidence.** 880 seeds of the fault test passed, in three runs on a heavily shared machine. The seven planted
bugs were all caught within 16 seeds. The weakest catch is a `Confirm` that asks nobody (3 of 16), because a
cut-off leader steps down soon after its successor is elected; a named test covers it directly. The fault
test never failed on the real code, so the planted bugs are the only measure of its strength.

## When is a restart over?

A chaos seed wiped one node 0.3 s after another had restarted and passed `/readyz`, and a shard stayed without a
leader. It came back as 1 of 110 seeds on an overloaded machine, with the status naming the cause: the restarted node
"does not vote until it hears from" the wiped id. `/readyz` had passed on the controller's word that every shard had
a leader, which says nothing of the node's own replicas. It now waits until each replica that the node started with has
heard its peers, applied what was committed, and has a log as long as any that it was told of. The last part matters:
a replica that has heard a leader's uncommitted tail refuses the only other candidate if that leader then dies.
Replicas that arrive later do not count, or a rebalance would take every node out of a load balancer at once.

I looked for a way to let such a shard recover by itself, and built none.

| Idea | Why not |
|---|---|
| Excuse a voter whose address an empty disk has taken | If the restarted disk is an old copy and the third voter was behind, acknowledged writes vanish without a word. It is two lost disks of three, but today that stops and asks. An empty directory may also be a volume that failed to mount. |
| Let the third voter speak for the lost one | It cannot know that it heard the lost one *after* the restarted node's last vote, except through a round that already ends the wait. |
| On a graceful stop, leave the final term and log position with a peer | A later run can finish hearing without that peer, and the note is then stale with nobody to say so. |

## Seeds after these changes

All on one 8-core virtual machine, five to eight runs at a time, half on three nodes and half on five.

| Scenario | Build | Runs | Failed |
|---|---|---|---|
| `small/chaos` | Before | 110 | 14: the stuck shard above, and 13 with [429s](host-budgets.md#refusals-on-a-starved-machine) |
| | With both fixed | 43 | 1, and six more that I ended: the runner read the socket table once for each connection, and fell behind for good |
| | Five later builds | 369 | 0 |
| `chaos/snapshots` | With ingested tables | 10 | 1: the runner let a deleted account return during its final reads |
| | With the store's check of blob files | 2 | 2: a panic, as `Ingest` compares a file system that could no longer be compared |
| | f865fae | 9 | 0 |

`TestFaults` passed 500 fresh seeds with the cloned disk among its faults, and all eight planted bugs were caught.
`small/chaos` has too little data to ingest a table, so it passed on the build that panicked.
