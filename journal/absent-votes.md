# An absent node loses its votes after 10 s

The rule below has been replaced by [sealed starts](sealed-starts.md).

**Problem.** A restarted replica must hear every other voter ([old-disks.md](old-disks.md)). With one node gone, a plain restart of a second stopped their shards until `trust-disk`, which also stops Tap.
A fault review saw 26 shards of 64 stay down past `--dead-after`: a group without a leader cannot demote anyone. In a zone's outage of hours, some node is bound to restart.

## Why something must be given up

Call the nodes A, B and C, where C is silent and B restarts. If B and C are a quorum, A cannot tell a plain restart from this: B and C confirmed writes while A was cut off, and B was then rolled back.
So B may go on with A's word alone only if B and C are **no** quorum. The same holds for a restart of A. Then A and B are the only quorum, whatever the mechanism is called.

| Option | Why not |
|---|---|
| Excuse a node that has been silent for long | The story above. The model finds it. |
| A mark of a clean stop | It is copied with the disk. |
| Put one node in every quorum: A with B, or A with C | It frees B's restart, and not A's. It keeps half of the tolerance for half of the gain, and etcd Raft has no such quorums. |
| Demote only when a node is told to stop | A crash or a SIGKILL would still wait. |
| **Make C a learner** | Chosen. |

Only the last was built.

## The rule

A group's leader demotes a voter that it has not heard for 10 s, if the other voters could not spare one. So three voters become two, and five with one absent stay five. It needs no controller.
Followers ping the other voters too, so a change of leader does not restart the count.
The count was first in ticks, like the other timeouts. Those stretch on a busy node by design, and an independent test saw votes go after 20 s. A demotion is safe at any moment, so it now goes by the clock.
**That was not the cause.** It needs a process that is paused within seconds of the end of a long cut: 3 of 3 were late, against none of 15 plain pauses and cuts. Its kernel still delivers old batches
on an abandoned connection, and each restarted the count. Ending a peer's older stream would have let a clone and its original end each other's. Instead each ping has its sender's clock, and one that is older than the last shows no life.

- **No write rests on one copy.** Two voters always remain, and every write needs both. It did so already, as the third was silent.
- **An old disk is still caught.** B may have forgotten the demotion, but it must hear A, whose answer names the later voters. A has every write since.
- **So is one that has forgotten the return.** A promotion ends only after both A and B have stored its last entry, so either can name C to the other.
- **An earlier restart, and a power loss, still wait.** The group has no leader, so nothing is demoted.
- **The vote returns before the node has caught up.** A third voter beside two makes no quorum larger. A node that needs a snapshot gets its vote afterwards, since the planner counts replicas without votes as on their way.

## The price: a second node dies

| C has been away for 15 s, and then B is lost | Before | Now |
|---|---|---|
| Both stay away | Stopped | Stopped |
| B restarts | Stopped until C returns, or `trust-disk` | **Goes on** |
| C restarts | Stopped until `trust-disk`, which stops Tap | Stopped until B is removed or replaced. No disk is trusted. |
| C was only cut off or paused, and is back | Goes on | **Stopped** until B returns, or is removed or replaced |
| B gets an empty disk | Stopped until C returns | Goes on once B is rebuilt |

One row got worse, and it takes a partition of over 10 s and a lasting death inside it. The row that got better takes one restart in an outage.

Letting A and C go on by themselves once B is `dead` would mend that row. But B's return is then ordinary, and it would meet an A that was rolled back to before the change: one old disk would fork the group.

## What routine pairs uncovered

- **The survivor of a pair went on alone,** as soon as an empty disk took its partner's address. That is an automatic step to one copy. It now names an heir in the same forced change, and needs the heir's
  vote and acknowledgement like any leader. The cost falls on `--replicas 2`: those shards now wait for the whole copy, unless the operator removes the lost node.
- **So did the membership group of two nodes,** for longer: its only possible heir was the empty disk, which ran no replica before it was admitted. That node is now handed the last layout, starts its replicas, and votes on its own admission.
- **A move could end on one voter,** if its target died while another node was dead. The move is now called off.
- **A copy that was being moved away was deleted when it was demoted,** as an unwanted learner. A rolling restart during a rebalance would have left two copies for hours. It is now kept while its group is short of voters.
- **A slow applier hid a promotion.** An answer names the members that were applied, and Raft hands out at most 8 MB ahead. This hole was there for any growth from two voters to three. Such a replica now holds its answer back.
- **In a cluster of three the membership group is a pair too,** so `remove` had no controller to go to. It now hands over that vote first.
- **Five membership voters shrank to three, two of them in one zone.** An independent test then destroyed that zone and brought the first back. Every shard had a survivor, but no controller could be elected to order it on.
  That group now shrinks to one voter a zone. Shards of five copies do not, since a restart is to cost them nothing. So for them, and for five membership voters without zones,
  losing two of the last three for good now needs a salvage, where `trust-disk` would have done once the first two were back.

## The model, and two wrong guesses

`replica/model_test.go` tries every order of elections, appends, commits and joint changes among three nodes, with one write and one fault at any moment: a rollback to any beginning of the log, or a node lost for good.
It shares the quorum arithmetic with the real code, and restates the rest. It has no snapshots, no clones and no messages that arrive late, and it does not cover five voters. [A second model](#the-larger-model) has all of those but clones.

| Terms (with a lost node) | Entries | States with an old disk | With a lost node |
|---|---|---|---|
| 1 (2), the default | 5 | 146,183 | 94,840 |
| 2 (3) | 5 | 2,534,087 | 873,537 |

It catches three planted mistakes. One was my own design. For a survivor in the middle of a demotion, I had argued that B and C could have committed only an empty entry without A, and so compared commit indexes.
The model lost a write within 4,079 states: B proposes the demotion and a write together, and commits both with C, which does not learn of it. The survivor now refuses if the heir's *log* is ahead.

The second guess was that a leader's record of what a follower has applied shows that it is back. It was from before the absence, so a node that was still hearing got its vote, and then waited for a dead one.

`TestFaultsWhileAVoterIsAway` tells six such stories on the real replicas, four of them with old disks. `virtual.TestZoneSeeds` restarts, rolls back and wipes whole nodes while a zone is out.

## Five copies

Five voters at first shrank to three, which [lost confirmed writes with one zone](bugs/five-copies-write-on-two.md). Only the last of these was built.

| With two of five away | Why not |
|---|---|
| Three voters, and a leader that holds each commit until three disks have it | Restarts stay free. But after one more lost disk, the entry that adds its successor waits behind writes that can never commit. |
| Four voters, and a restart that hears only the two present | Any two quorums of four share two nodes, so one old disk is covered. Two are not, and today's rule covers them. |
| **Five voters** | Chosen. A restart waits for one of the absent. |

## Why the third node's return still does not help (K120)

`replica.TestOutlivingAPartnerThatReturnsLetsOneOldDiskLoseAWrite` plays this on the real replicas. It also covers a third node that is still being rebuilt (K121).
Suppose that A and B are the voters, and that A may go on with C once B is silent. C could see to it that only one of the two ever does. That is not enough:

1. B is cut off. A and C go on, and confirm a write.
2. A restarts on a disk from before that. C is out of reach, and B is back.

A and B now hold and hear just what they would after a plain restart of A while C is away. If they go on, one old disk has lost a write. If they wait, so does every such restart.
A refused connection does not prove that B has ended, since a firewall or a proxy gives the same. A lease on B's word would trust a clock, and make a slow reboot wait.
So the stop stays, and `cluster.TestAPairThatLosesAVoterGoesOnWithTheThirdNode` is expected to fail.

## The larger model

`replica/walkmodel_test.go` has three or five voters, snapshots, pins, partitions, and messages that are lost, late or repeated. It is too large to exhaust, so it makes random walks of 400 steps, with any number of
restarts and of old disks in turn. After each walk the group must commit with all up, and again with one node away and another on its first disk. The real rules kept every write in 1,000 walks for each size.

| Planted mistake | Walks of 1,000 that found it |
|---|---|
| An answer to an earlier run is taken | 14 |
| A snapshot older than the commit index is taken | 14 |
| Of five, a leader vouches without confirming its lead | 1, too few to keep as a test |

The first walks found few mistakes. Messages were late by only a few steps, and an old disk seldom came back on the other side of a partition.

### K120, tried again

The rule was built in the model with every advantage: the third node has a perfect memory, lets only one of the pair go on, and gets the log at once.

| Rule | Walks that lose a write | A restart while C is away | B dies, and C is back |
|---|---|---|---|
| Today's | 0 | Goes on | Waits |
| The survivor goes on with C | **20** | Goes on | Goes on |
| The same, and a restart also hears C | 0 | Waits | Goes on |

No other rule can do better, by the story above: A and B cannot tell the first column's run from the second's. The last row is 137e834's behaviour, whose stop needs only one restart.
A farewell from a node that stops cleanly would be proof that it has ended, but K120's node is killed.

### Five copies with two away

The same story holds with three nodes in place of two. A restart that excuses the silent pair lost a write in 4 walks of 1,000. So `TestZoneSeeds` cannot ask, as it did at 45b8896, that five copies ride out
a third fault while a zone is out: that release did so by writing on two disks. Four voters would ride out the restart, but would bring K120's stop to five copies, and would still not ride out a wipe.

### K121

In its case one copy is up, beside an empty node. Two could go on only if the empty node had been given its vote before the second fault, and so before it had any data.
Raft allows that, and the rule that an empty disk catches up before it votes does not. It would not shorten the stop either while the lost voter is only restarting, since a write needs a second whole copy. It was not built.
