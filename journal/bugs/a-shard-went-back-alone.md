# A shard went back in time, and the rest did not

**Found by** independent, model-run tests of the connectors, of backups, of membership and of reads. The design is in [what-goes-back-with-a-shard.md](../what-goes-back-with-a-shard.md).
The tests are the stories of `virtual.TestARecoveredShardJoinsThePresent`, unless another is named.

| What went wrong | Cause | Fix | Test |
|---|---|---|---|
| A node sent nothing more of a recovered shard, with no error (sinks-1). | The feed kept the highest count of erasures, so every page looked outdated. | It forgets the count at a loss. | `feedAfterLostErasures` |
| By reading: a node could skip a wipe, and call the erasure done. | New erasures took numbers that it had wiped. | They skip those. | The same |
| A survivor exited, and would not start (restore-7, quorum-11). | It took the backup's scope for a newer one. | The shard takes the others' scope first. | `widenedSinceTheBackup`, `narrowedSinceTheBackup` |
| The command hung, and so did `apps drop` (restore-8, quorum-8). | The shard stood still for an app that had been dropped, and a drop read every shard. | It drops what no other shard has. A drop needs no reading meanwhile. | `appDroppedSinceTheBackup`, `appDroppedAndNoShardKnows` |
| A consumer that had been made anew got `ConsumerDiffers` (restore-19). | Only names were compared. | Specs are too, and the old row goes in that shard alone. | `consumerMadeAnew` |
| A sink got `UnknownConsumer` (sinks-4). | A grant and a mark looked for the name before the timeline. | The reader's position decides. | `feed`: `AConsumerThatAShardHasLostIsNotTakenForDropped` |
| A plain restart stopped consumers (quorum-14). | An old `trust-disk` was told at every start, and the shard had forgotten it. | The note is deleted once all shards have it. | `trustedBeforeTheLoss` |
| An app's log could not be read for 4.5 minutes (reads-12). | It began above the 2^36 slots that a recovery skips. | Apps have their own floor, from version 6. | `appLogAfterAnEmptyStart` |

**Wrong guess.** We first meant to ignore a `trust-disk` that is dated before the shard's loss. A slow clock would then have hidden a real one.
