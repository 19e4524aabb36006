# The advised cure served erased accounts again (operator-2, trust-2)

**Found by** an independent, model-run test. Two of a shard's three disks were replaced, and the third node had been stopped for a while. Status named `trust-disk`, which let the stale copy lead. No disk was old.

**Cause.** Trust meant two things: "no disk is an old copy", which an operator can know, and "give up what lost disks had", which needs a recovery's steps. An empty disk beside a silent node, and most logs damaged, were the same mistake.

**Fix.**

- Trust never makes a majority of voters that are empty, damaged or silent. Status names only `cluster recover` there.
- Elsewhere it names `trust-disk` if no disk is old, and `cluster recover` otherwise. A recovery now takes any shard that waits for a lost node or for the operator. It used to refuse those, and point to `trust-disk`.
- A shard that trust frees answers no read until it has the orders that the bucket and the other shards kept. A mirror of chosen accounts is marked `loss`, unless the bucket has all tracks.

| What if the bucket is down then? | |
|---|---|
| Stay closed | An operator who rightly followed the advice would have no way to open the shard. |
| Open at once | That was the bug, for under a second. |
| **Open after 30 s, and keep trying** (kept) | A wrong answer takes an old disk that the operator has denied, and an outage of the bucket. |

**Cost.** An empty disk beside a lost node now needs a recovery, and so a list of exclusions or a bucket. A mirror of chosen accounts without a bucket needs `cluster recover --all-tracked` after `trust-disk`.

**Left.** With no bucket, `trust-disk` on a disk that was old still loses orders. Only the operator's list has them.

**Tests.** `virtual.TestNoCureLosesAnOrderThatCouldBeKept`, `virtual.TestATrustedDiskMarksLostTracks`, `replica.TestAQuorumOfDamagedLogsWaitsForTheOperator` and `cluster.TestStatusNamesEachWaitAndItsCures`.
