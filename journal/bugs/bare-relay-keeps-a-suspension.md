# A suspension that ends in a gap stands for good at a relay that only streams (ledger-1)

**Found by** an independent, model-run test of the core.

**How it showed.** The host called the account active, and the relay carried its commits, but it stayed hidden.

**Cause.** Since the fix of K112 only the relay's word lifts what it has told of, and this relay can give none.

**Fix.** A commit that it carries, made five minutes or more after the takedown, is that word if it lacks the method or the account. An account that stays idle stays hidden: nothing then tells this from K112.

**Test.** `virtual.TestARelaysWordCountsInItsOrder`.
