# A shard stood still for 1.5 s when its lead was offered just after a change of members

**Found by** us, with a growth from one node to five in virtual time, while looking for the cause of [K8](growth-from-a-busy-node-is-late.md).

**How it showed.** With almost no delay in the network, and CPU for free, some commits took 1.2 to 3.4 s. The same leader had applied them at once, and reads were quick.
Our first guesses were a cold cache of identities and a subscription that was not woken. A trace of each frame ruled both out. A trace of the group showed a transfer to a voter whose log was complete, and nothing happening.

**Cause.** Raft has a voter ignore `MsgTimeoutNow` while it has a committed change of members that it has yet to apply. The leader takes no proposal until the transfer times out, after 15 ticks.
We judged a successor by its log alone. A growth, a drain and a removal all hand the lead on right after a change of members, so this was the usual case on any node that applies a little late.

**Fix.** An answer to a heartbeat says how far the follower has applied, in a field that was unused. A voter is able to lead only once that covers every change that the leader has proposed, and the members are not joint.
Covering only the changes that the leader had applied was not enough: a move for balance's sake met a learner that was just being added.

The other way was for the voter to keep the offer until it can act. That needs no new field, but the shard would still wait for the voter's backlog.

**Cost.** A handover just after a change of members or an election waits for a heartbeat, 0.1 s. Writes go on meanwhile.

**Result.** On 24 seeds the median of the longest lags fell from 1.3 s to about 0.7 s. At full load, [no gain was seen](growth-from-a-busy-node-is-late.md).

**Tests.** `replica.TestNoLeadIsOfferedToAVoterThatHasYetToApplyAChangeOfMembers` failed in 10 of 10 runs without the fix. `virtual.TestGrowthSeeds` passes either way, as its limit is the promised 5 s.
That test first drew logs of 256 KB too. With syncs of 40 ms their small files kept the disks stalled, and leads moved for as long as the traffic lasted, with and without the fix. Such disks now get the usual log.
