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
returns or an operator overrides. I found no way round it without trusting either the disk or a clock.

**Evidence.** 880 seeds of the fault test passed, in three runs on a heavily shared machine. The seven planted
bugs were all caught within 16 seeds. The weakest catch is a `Confirm` that asks nobody (3 of 16), because a
cut-off leader steps down soon after its successor is elected; a named test covers it directly. The fault
test never failed on the real code, so the planted bugs are the only measure of its strength.
