# A forgery came in through a repair

**Found by** our runs in virtual time, which then stopped drawing the case. The independent test of the known bugs showed it on the real program.

**How it showed.** The host had a new key, and the directory lagged. The old key signed a commit that followed nothing held. It was applied as a snapshot.

**Cause.** When an export failed its signature, `mend` took the waiting commits in its place. That was meant for an export whose key is retired while it is sent.
But it also ran when the export's key was newer than the held one, and then the only commits that passed were a thief's.

**Fix.** `mend` lands a commit only if the export is signed with the key that was held when it was asked for, or with the one held now. That covers the further downloads for a torn export too.
Not mending at all after a failed signature was rejected: a large, busy repo would lose a whole download at a rotation.

**Cost.** An export from a cache, with a key that was retired before the fetch began, is fetched again.

**Test.** `engine.TestAForgeryDoesNotComeInThroughARepair`. The virtual runs draw `retired-key` under a lagging directory again.
