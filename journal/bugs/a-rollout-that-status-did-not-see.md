# A rollout that status did not see (user-2, user-3, user-4, v6-1)

**Found by** an independent, model-run test of d3119853.

**How it showed.** A version that failed on one repo made every node answer 503, under "No alerts". `/restartz` spared the only node that had a new app, and its stop halted the mirror.
Nodes that lacked the live version said that it was still being built. A cluster that was never raised lacked fixes, and nothing said so.

**Cause.** The cluster knew which node has which version, and the shards knew which version is live. Nobody put the two together.

**Fix.** `engine/programs.go` does, and only while the nodes' programs differ. Status names each node that cannot lead, and counts that in `needed` and in the zones' lines.
`AppFailing`, `AppMissing` and `VersionNotRaised` are raised, and a refused read says which version the mirror has gone on to.

`/restartz` fails only on the node that cannot be spared. Failing on all would stop the very rollout that cures it. A script that asks the node that it has just restarted must now ask the next one.
Nodes that lack the version stay ready, since a StatefulSet does not go on while others are not.

An independent, model-run test then found that a rollback which waits for `/restartz` never ends at its last node, and that the chart's hook waits out its ten minutes there.
The 503 is true, since that stop does halt the shards, so the reply and the guide now say to go ahead.

**Test.** `TestTheOnlyNodeThatCanLeadIsNotSpared`, and the two in `server/programs_test.go`.
