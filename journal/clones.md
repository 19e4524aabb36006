# One run of a node at a time

**Problem.** Start a copy of node A's directory where it cannot reach A. It hears B and C as any restart does, and
then there are two of A: one can make a quorum with B, and the other with C. Both acknowledge writes. We found this
by reading; `TestFaults` now has the fault, and with the pins taken out it is one of the planted bugs.

**What made it small.** A restarted replica already waits for answers from the other voters. If answering also means
"I will never listen to A's earlier run again", the earlier run is just the forgotten past of an old disk, which
the old-disk rule covers. The designs were weighed by their failure cases, and only the last was built.

| Design | How it fails |
|---|---|
| Record the boot in the membership group | It is late: shards vote before the record commits, and without a leader there it never does. |
| Each peer pins the last boot that asked | Two copies start together, B hears them in one order and C in the other, and each keeps a different one. |
| Rank the runs, pins in memory | B and C restart, and each meets a different copy first. |
| **Rank the runs, pins on disk and passed on ahead of messages** | Chosen. Passing them on covers a peer whose own disk is old. |

A rank is the last one plus one, or the clock's milliseconds if that is more. Safety does not rest on the clock: a run
that meets a higher pin before any of its replicas has finished hearing outranks it and starts hearing again. One that
meets it afterwards stops. The clock only keeps an innocent old disk from the second case.

**Five voters needed two more rules.** A leader's word alone fences only that leader, so the replica now also waits
until every quorum has a voter that answered. And a candidate outside that set could count the original's vote, given
earlier, with a vote that brings news of the copy; so a candidate among more than three voters discards votes once
its pins have changed. That also closes the old-disk rule's gap of a candidate frozen in mid-election.

**Cost.** About 30 bytes a batch, the whole table only while two nodes' digests differ, and one small synced file on
each node whenever any node starts. The sync holds up only the answers, never a ping.

**Not covered.** A virtual machine cloned with its memory is one incarnation twice. And under a service manager the
loser restarts and outranks the winner, so two copies that cannot see each other take turns: safe, but noisy.
