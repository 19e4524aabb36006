# A backup of changes succeeded on a damaged base

**Found by** the listing of known bugs, which noticed that a test had been narrowed to avoid this.

**How it showed.** With one byte of Sunday's file flipped, Monday's `backup --base` said "Saved and checked". Neither could be restored.

**Cause.** The command read only the small rows of its bases, so only their frames were checked.

**Fix.** It reads every file of the chain to its checksum before it asks the cluster for anything.

**Cost.** Each backup of changes reads the whole chain once, on the machine that runs the command. The nodes do no more than before.

**Test.** `TestBackupsOfChanges` in `cli` flips bytes all through the oldest and the newest base. It had flipped only a byte that was known to be read.
