# A lone node does not heal damage outside records (open)

**Found by** the list of known bugs (K126). The node reports the damage and answers no read from it, but no compaction can pass that block, so erasures never finish.

**Why it stays.** A block can be cut out only when nothing needs its rows, or they can be made again.

| The block holds | Could it be made again? |
|---|---|
| Records | Yes, from the hosts. That is built. |
| Repos' states, orders, consumers, the change log | No. They are the only record of who was hidden or erased, and of what consumers were told. To cut them out would serve erased accounts again. |
| An app's rows | Mostly, by building the app again from the records. |

The last was examined, and not built. `FindBadBlocks` bounds the damage by the copy ids in records' keys. Apps' rows lie in stages and merged layers, which would need bounds and a proof of disuse of their own.
A mistake there deletes sound rows on the only copy, where today's fault loses nothing more than the block. A restore of a backup or a salvage mends it.

**Test.** `engine.TestALoneNodeHealsDamageAmongAnAppsRows` is expected to fail.
