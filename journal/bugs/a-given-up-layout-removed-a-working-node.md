# A given-up layout removed a working node, and stopped the cluster (last-4)

**Found by** an independent, model-run test. A was down and was removed, and C was paused. A and an old disk of B were trusted. C woke.

**How it showed.** A ended as removed, at every start, and C as given up. No shard had a leader.

**Cause.** A node takes any layout with a higher version. The given-up history had come further, and the controller outranked it only after a survey.

**Fix.** Trust already makes a group skip 2^20 terms. A new controller now makes the layout's version skip as often as the membership's terms have, before it does anything else.

| Where the skip is made | |
|---|---|
| In `trust-disk` | A crash of that node would leave it undone. |
| By a term that the layout records | It needs a new encoding, and would not protect version 7. |
| **By comparing eight bits of the term and the version** (kept) | Any controller can finish it. A recovery sets the two apart, and the next controller then skips once for nothing, which is harmless. |

**Left.** A node that wakes between the trust and the first controller's commit still spreads its layout.

**Test.** `cluster.TestALayoutThatTrustGaveUpRemovesNobody`.
