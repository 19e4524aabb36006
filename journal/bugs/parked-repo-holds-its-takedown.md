# A parked repo's takedown reached no consumer for minutes

**Found by** the independent test of the outlets. An app failed on one record, and the account was then hidden. The sink showed its records for 128 s more.

**Cause.** A parked repo did nothing until its wait ended, and only an erasure ended that early.

**Fix.** Every change of status ends the wait. A large change that fails after the status has changed under it parks nothing, and a withdrawal goes ahead of an identity or a commit that may fail.

**Cost.** One more try of the failing change for each change of status. An app that fails on the `Status` or the `Purge` itself still holds it up for all.

**Test.** `actor.TestAParkedRepoTellsOfItsHidingAndRemovalAtOnce`, `engine.TestAChangeThatFailsAfterAnAccountsRemovalDoesNotHoldItsPurge`.
