# One barrier for all of a read's groups

**Problem.** A leader confirmed its leads with one probe of each peer. A follower started a ReadIndex in each group, which woke that group on
all three replicas. For a count over 64 shards that was 990 of 4,000 µs, and the goroutines and timers around it were most of another 770.

**Chosen.** A probe's answer gives each replica's term, and the commit index of each group whose Lead the node holds. A group passes once,
all after the read began,

1. a node with the Lead for term T has given its commit index C,
2. the local replica is ready, is in T and has applied C, and
3. a quorum of the voters that it knows by then has been seen in T.

A Lead exists only once its node has applied every earlier term, so C covers all that was committed up to T before the answer. By 3, no later
leader had been elected when the read began. A follower and its leader are a quorum of three, so one round trip does. One probe to a peer is in flight
at a time, and all reads that begin meanwhile share the next.

| Rejected, by reasoning | Why |
|---|---|
| Leases | A paused node would answer from the past. |
| Fewer groups | Rebuilds and balance need many. |
| A goroutine that runs rounds for all readers | One dead peer or stuck group would hold up reads that do not need it. |

## The hard cases

| Case | Why no stale answer passes |
|---|---|
| A pause at any point | No step reads a clock. An answer counts only if its probe's number was given out after the read began, in this run of the node. |
| A deposed leader and its follower, of five | They are no quorum. The others are silent, or give a later term. |
| The follower's list of voters is old | It is read after C is applied, so it is the leader's or newer. The first later leader was elected under that list or the one before, and every change is joint, so their quorums meet. |
| An old disk | A replica gives no term until it has heard the others, to a probe or to its own barrier, and is not ready until it has passed a ReadIndex. Messages from a replaced run are dropped before they reach the probes. |
| Two voters | The quorum is both. A survivor raises its term before it adds an entry of its own, and then no longer answers in T. |
| A replica that was moved away and was not told | It is sent nothing more, so it never reaches a C that lies past its last entry. |
| A recovery | The fork has a later term, and a replica's applied index is set anew whenever it is loaded. Nodes that were declared lost and still form a majority answer from their own history, as they did with ReadIndex. |

A group that has not passed in 50 ms also joins a ReadIndex, and takes whichever ends first. So elections and snapshots need no case of their own.

## A slow replica

The barrier now knows how long a follower has had C without applying it. After 0.1 s of that, its readers go to the leader for 3 s. Before, the only sign
was a barrier of 0.4 s, which had to allow for distant peers. A replica that is always 80 ms behind is still used.

## Tests

| Taken out | Caught by |
|---|---|
| The quorum | `TestABarrier…DeposedMinority` and `…PartnerHasGoneOnAlone` |
| The probe's number | `…DeposedMinority` and `…SlowToApply` |
| The wait for C | `…RemovedUnawares`, `…SlowToApply` and `TestFaults` |
| The whole barrier | `TestAudienceSeeds`, in its first seed |

`Host.Confirm` is this barrier for one group, so `TestFaults` runs it through old disks and changes of voters. No test aims a read at a recovery's fork.
[counter-totals.md](counter-totals.md) has the figures.
