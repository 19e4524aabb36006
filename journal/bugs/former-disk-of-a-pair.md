# Groups of two stayed stopped when a node got its former disk back

**Found by** independent, model-run tests of replication and of clients' requests (quorum-10, record-4).

**How it showed.** With C down, B started once on an empty directory, and then on its own disk. No shard had a leader again, and `trust-disk` did not help.

**Cause.** The survivor needed an heir. A node with a leftover replica could not be one, and a leftover is deleted only on a leader's word.

**Fix.** If there is no other heir, such a node becomes it, and catches up from its copy. It must be waiting to hear from the lost voter: that shows that it knows the later members, so it can never pass for a survivor.
Deleting the copy on the survivor's word was the first idea. That would delete before the replacement is safe, and the survivor's own disk may be the older.

**Test.** `cluster.TestADiskThatComesBackAfterAStartWithoutItTakesItsPlaceAgain`.
