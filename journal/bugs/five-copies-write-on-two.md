# With five copies, a confirmed write could rest on two disks

**Found by** the list of known bugs (K110). An independent, model-run test of replication then lost 20 of 20 confirmed orders.

**How it showed.** Zones x, x, y, y and z. Zone y was cut off for 16 s, and then z for a moment. Zone x confirmed orders by itself, and was destroyed.

**Cause.** Absent voters were demoted down to two, whatever `--replicas` said. Five became three, of which two are a quorum.

**Fix.** `layout.fewestVoters` is the one floor for demotions, for the removal of the dead and for the end of a move: four voters for four or five copies, six for seven.
Where those present are fewer, nobody is demoted, since a restart would wait anyway and either absent node may return first. Only `cluster remove` lowers the floor.

**Cost.** With five copies and two of them out, a restart of a third stops the shard until one of the two returns (both, if they have restarted too), or until `trust-disk`. An empty disk there waits for them as well, and then for `trust-disk` if they have restarted. Before, both went on by themselves.
Three copies are unchanged. In return, any three of the five that are up now go on. [The options](../absent-votes.md#five-copies).

**Test.** `cluster.TestNoLossOfNodesLeavesAWriteOnAMinorityOfTheCopies`. Two tests demanded the shrinking to three, and were changed for five copies only:
`TestVotesLeaveANodeThatIsAwayAndReturnWithIt`, and the plan of `virtual.TestZoneSeeds`.

A second reader tightened both. The first excused any group with three good voters, and now only one that has kept all five.
The second no longer harmed five copies during any absence without help, and now repeats each harm with one node out.
Its seed 38 then showed a cost that had been missed: after a wipe during the outage, the two that return wait for the lost disk. Excusing it would ease the rule for old disks.
So five copies are wiped there only with one node out, and `cluster.TestFiveCopiesLoseADiskWhileTwoAreDown` checks that status names the cure, and that it loses nothing.
