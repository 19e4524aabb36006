# Wiped, rolled-back and cloned nodes: what they can know

**Found by** the list of known bugs (K14, K15, K68).

## Fixed

**How it showed.** A disk copied while its node was alone was put back after the cluster had grown. A peer answered its greeting, so it had the newer layout. If that peer then
fell silent for 5 s, or the node restarted, it still led every shard alone and acknowledged writes.

**Cause.** Replicas waited only for the voters on their own disk, and briefly for the peers that had answered.

**Fix.** A replica whose disk calls it the only voter also hears every node, other than a dead one, on which the layout places its group.

**Cost.** A sole voter that restarts while its shard is being copied to a node that is down waits until that node returns or is dead, or for `trust-disk`.

**Test.** `cluster.TestADiskFromWhenTheNodeWasAloneRemembersThatItIsNot`.

## Open

In each case the node's disk, settings and messages are the same as in a run that must go on, so it cannot act differently.

| Case | The run that looks the same | What would stop it | Test, expected to fail |
|---|---|---|---|
| A wiped node without its peer settings founds an empty mirror | The first start in the README. It opens no port on which a peer could call. | A flag to found a mirror, which ends that one-command start | `cluster.TestAWipedNodeWithoutItsSettingsFoundsNoCluster` |
| A disk from when the node was alone, with no peer in reach, serves and writes | The first step of growing a lone node, and a cluster shrunk to one | Waiting for every listed address, which stops both | `cluster.TestADiskFromWhenTheNodeWasAloneAndNoPeerInReach` |
| All listed nodes are wiped while the rest are out of reach | Founding a cluster | That same flag | as the first |
| A machine cloned with its memory runs on in two places | To each peer, one of three nodes is unreachable. If neither side went on, no failure could be survived. | A token from outside the machine | `replica.TestACloneWithMemoryIsShutOut` |

**Tried for the first.** Refusing an empty node that has a secret and no `--peer-listen` catches only some cases, and stops lone nodes that share an environment with a cluster, as the scenarios' do.
Holding `/readyz` until the first load ends would keep a new mirror of the network out of service for days. A note outside the data directory is lost with the machine.
