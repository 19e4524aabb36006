# Damage in the membership's rows was never healed (K126)

**Found by** the list of known bugs.

**How it showed.** With one block spoiled on one node of three, the table stayed unreadable. Only the next start would cure it, by giving up the whole disk.

**Cause.** The scrub looks for the shards in a damaged file, and the membership group is none.

**Fix.** After any report of damage, the node reads that group's tables. If they fail, it discards the replica, cuts all its rows out, and takes it from the controller again.

**Left.** A lone node has no other copy of these rows, or of any others outside records. It needs a backup or a salvage.

**Test.** `engine.TestDamageInTheMembershipIsHealedFromAPeer`.
