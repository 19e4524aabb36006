# A recovery destroyed the best copy

**Found by** an independent, model-run test of replication and membership. The design is in [recover-from-the-newest.md](../recover-from-the-newest.md).

| What went wrong | Cause | Fix | Test |
|---|---|---|---|
| Healthy shards went back to an old copy, and an erased account was served. | A node that had been down while the cluster grew planned from its own list of members. | It fetches newer layouts from its callers. Nodes that a recovery overlooked do not follow it. | `virtual`: `RecoveryWithAnOldCopy`, seeds 0 and 1 |
| In one such run a healthy node's process ended. | The log was not kept, and six more runs did not end so. In a unit test, the same meeting panics: the forked replica answers the old group's leader with its own commit index, and Raft looks for that entry ("need non-empty snapshot"). | A leader drops an acknowledgement of entries that it never had. | `replica`: `AGroupThatMeetsAForkOfItselfDoesNotCrash` |
| A backup with a flipped bit cost a shard its last copy. | The copy was dropped before the backup was read. | The dump is saved and checked first, and refused if it is older. | `replica`: `ACopyOutlastsADumpThatCannotReplaceIt`, `AForkThatHasDeletedTheCopyIsFinishedAfterAPowerCut` |
| The command was refused for good: "most of its voters are up". | An old copy named voters that had given the shard away. | A voter counts only if the layout places the shard there, or its replica is current. | `RecoveryWithAnOldCopy`, seed 2 |
| A copy from before the first load counted as whole. | Any replica with an entry did. | One that is not surely current is refilled. | `RecoveryWithAnOldCopy`, seed 3 |
| Before the raise, the command did not say so (ops-2, from an independent, model-run test of the upgrade). | Our own fix kept the new field of the answer behind version 6. It also believed an older program that called its copy current. | It always tells, and refills such a program's copies. | `survivorOfTheLastRelease` |
| By reading: a sound copy was replaced by a later salvage that lacked repos and the apps' rows. | Only their Raft indexes were compared. | Only a whole backup replaces a copy. | `laterSalvageWithAHole` |

By reading only: a recovery that was interrupted before it forked the membership let the old group revive with a layout that lacked the removals. Every survivor now saves the new layout first, and a controller takes it over.

**Cost.** A recovery waits until its node has run for 4 s. More recoveries end in a refill. Replacing a copy takes room for both.
