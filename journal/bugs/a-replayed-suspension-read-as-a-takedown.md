# A replayed suspension reached consumers as `takendown`

**Found by** CI, in seed 85 of `virtual.TestSeeds`, 20 times of 20.

**Cause.** The new rule that an outdated event only has the host asked also took takedowns. It noted them as the relay's, which hides the account, but did not keep the event's status. So the account got the default one.

**Fix.** The check remembers the event's status, and a takedown that stands without an answer has that. Believing the relay's answer would also have passed the seed, but a misdated takedown and a lagging answer would then serve the account.

**Failed try.** Hiding at once, whatever the date. With the host down the account then stayed hidden, and `TestARelaysWordCountsInItsOrder` failed.

**Wrong guess.** That the status came from the check which follows. Printing the account's events showed that it came before.

**Test.** That seed.
