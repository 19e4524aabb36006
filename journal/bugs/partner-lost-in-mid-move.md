# A group of two never went on if it lost a voter in the middle of a move

**Found by** the list of known bugs (K123), and shown by an independent, model-run test of replication.

**How it showed.** With `--replicas 2`, B's vote was moving to C when A lost its disk. The shard never had a leader again, and status gave no advice.

**Cause.** A survivor had to be in both the old voters and the new. B was only in the old, and C only in the new. The planner could also leave B out of the place, if it met C first.

**Fix.** The entry that ends the change decides. Until both have stored it, nothing is committed without B, so B goes on and takes its vote back. Once both have, nothing is committed without C, so C goes on.
C refuses if B's log ends in a later term than its own, since B may have gone on already. That leaves one case waiting: a new term's first entry reached B and not C.

**Test.** `replica.TestOneEndOfAMoveOutlivesTheOtherVoter` loses the leader at 36 points, orders both ends on in either order, and requires that exactly one obeys. 45 of its 72 cases failed before.
