# A recovery in the middle of an upgrade dropped its list of exclusions

**Found by** reading the changes to the pins since 45b8896, and then shown with five real nodes. A shard went back to a backup, with the upgraded node's export as `--exclusions`. The command said "Done", and an account that had been hidden since the backup was no longer hidden.

**Cause.** An export dates every line, even before the raise, and dated lines travel in the new field `orders`. The recovery runs on the living node with the lowest id. One of the last release dropped that field, and took the rest for an empty list.

**Fix.** Until version 6 is required, the command and the node pass the list on without dates (`Recovery.At`).

**Test.** `TestARecoverysListIsPassedOnAsEveryNodeReadsIt`.
