# Three ways past a lost write

**Found by** reading the code, and then shown on running programs. Random chains of restores and recoveries had found none of them.

| What went wrong | Cause | Fix | Test in `changelog` |
|---|---|---|---|
| After a restore, a lagging consumer went on, and was sent a repo twice. | Only a reading that stored a mark noted it in the cursor. A second reading finds the mark, and stores none. | A reading that meets a mark notes the log's head. | `ACursorWhoseMarksAreLostIsRefused` |
| A Jetstream client stayed connected through a recovery from a backup, and kept a deleted record. | Only the handshake looked for a loss. | A reader without a consumer lapses there. | `AReaderOfNewsLapsesAtLostWrites` |
| After a shard's third recovery, Tap gave one id to two events. | The nth recovery added n ranges of slots. Two from a copy thus reached as far as a third from nothing. | It adds only the ranges that the log lacks. | `EachRecoveryHasSlotsOfItsOwn` |

**Wrong guesses.** A shard that begins empty seemed to forget its lineage after two restores, but on a running cluster it knew the cursors.
A second restore could take the folder between a successor's claim and its first heartbeat. That is fixed, but only a unit test showed it.
