# A lone node on an old copy of its directory went on with Tap as if nothing were lost

**Found by** the list of known bugs (K105), and shown by an independent, model-run test of the clients and connectors. The app kept a deleted post, and one id named two events.

**Cause.** Only `trust-disk` told the shards of a possible loss, and a lone node needs no such order.

**Fix.** Every node keeps the mark that no copy of a file shares. The only member takes a copy as it would a trusted disk.

**Cost.** A directory that was only moved to another disk looks the same, so its consumers without a cursor wait for `resume`.

**Left.** A volume's snapshot keeps the mark, and nothing else shows its age.

A copy that was made under the last release has no mark. Its files' times of birth do show that it is a copy, since they follow its last write. But the directory is the same whether the original went on or not,
and copying it is also a careful way to upgrade. Stopping Tap then would break the promise of an upgrade with no stop. So the manual says to go back only through a backup.

If the node that `trust-disk` trusted is lost for good between a shard's election and the write that notes the loss, no other has the note. Sending it to the peers first would miss those that are down, as most are when the order is needed.

**Tests.** `TestALoneNodeOnACopyOfItsDirectoryStopsTapUntilItIsResumed`.
