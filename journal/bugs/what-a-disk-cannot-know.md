# Wiped, rolled-back and cloned nodes: what they can know

**Found by** the list of known bugs (K14, K15, K68).

## Fixed

**How it showed.** A disk copied while its node was alone was put back after the cluster had grown. A peer answered its greeting, so it had the newer layout. If that peer then
fell silent for 5 s, or the node restarted, it still led every shard alone and acknowledged writes.

**Cause.** Replicas waited only for the voters on their own disk, and briefly for the peers that had answered.

**Fix.** A replica whose disk calls it the only voter also hears every node, other than a dead one, on which the layout places its group.

**Cost.** A sole voter that restarts while its shard is being copied to a node that is down waits until that node returns or is dead, or for `trust-disk`.

**Test.** `cluster.TestADiskFromWhenTheNodeWasAloneRemembersThatItIsNot`.

## Fixed later: no peer in reach

We had listed this as impossible, because the first step of growing a lone node looks just the same. It does, and so both now wait: a lone disk whose `--join` names an address at which
it never had a member serves nothing until another node answers, or until `trust-disk`. A cluster that has shrunk to one does not wait, since its layout lists the removed addresses.
That leaves a copy taken after such a shrinking, in a cluster that then grew again at those addresses.

- **Blocking the start** was the first idea. The order would have had no route to arrive by, so the replicas wait instead.
- **A recent clean stop as an excuse** would spare growth the pause. It trusts a clock, and a copy can be minutes old.
- **The first version never ended its wait** if the controller's call brought the new layout before any greeting was answered. The test's recovery step found it.
- **A second hole, found by reading:** a new node takes 32 replicas at a time, so a disk copied during growth has shards that are still placed on it alone. Those now hear every member.

**Cost.** A script that restarts a lone node with the whole list, and awaits `/readyz` before it starts the others, now hangs. Two old reproductions and the drill did just that.

**Test.** `cluster.TestADiskFromWhenTheNodeWasAloneAndNoPeerInReach`.

## Open

In each case the node's disk, settings and messages are the same as in a run that must go on, so it cannot act differently.

| Case | The run that looks the same | What would stop it | Test, expected to fail |
|---|---|---|---|
| A wiped node without its peer settings founds an empty mirror | The first start in the README. It opens no port on which a peer could call. | A flag to found a mirror, which ends that one-command start | `cluster.TestAWipedNodeWithoutItsSettingsFoundsNoCluster` |
| All listed nodes are wiped while the rest are out of reach | Founding a cluster | That same flag | as the first |
| A machine cloned with its memory runs on in two places | To each peer, one of three nodes is unreachable. If neither side went on, no failure could be survived. | A token from outside the machine | `replica.TestACloneWithMemoryIsShutOut` |

**Tried for the first.** Refusing an empty node that has a secret and no `--peer-listen` catches only some cases, and stops lone nodes that share an environment with a cluster, as the scenarios' do.
Holding `/readyz` until the first load ends would keep a new mirror of the network out of service for days. A note outside the data directory is lost with the machine.
