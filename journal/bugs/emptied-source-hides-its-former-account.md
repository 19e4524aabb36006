# A source with no active account hides one that has left it (open)

**Found by** the independent test of the latest fixes to hosts. This round's rule that a source must prove to be a host caused it.

**How it showed.** A PDS is a `--relay`, and its only account moved away before the mirror began. A takedown of the old copy hid the account.

**Cause.** The proof is a sample of the source's active accounts, and there is none. So it counts as a relay.

**Not fixed.** It was found too late for an attempt. The rule stays, since without it an account can escape a relay's takedown. `--relay-is-host` cures the case.

**Test.** `virtual.TestASourceWithNoActiveAccountHasNoSayOverOneThatLeftIt`, expected to fail.
