# A move purged a living account

**Found by** an independent, model-run test of the sync core (streams-2).

**How it showed.** The DID named a host that did not have the account yet, and the feed had a purge 4 s later.

**Cause.** The new host's denial and its own listing passed for two witnesses.

**Fix.** `State.Hosted` says that the present host has shown that it has the account. Without it a moved account is purged only on a relay's word of a deletion, five minutes after the move, or after 14 days of denials. The flag says what is safe, so rows that lack it, as all do before version 6, wait.

**Tests.** `virtual.TestNoTakedownOrLivingAccountIsLost`, `actor.TestOnlyAHostThatHasHadAnAccountWitnessesItsDeletion`, and a new rule in the exhaustive test of words.

**Wrong guess.** A wait of five minutes after each move only moved the purge. Asking the former host does not help: many go on serving an account that has left and been deleted.

**Cost.** An account that moves and is deleted, both unseen, and of which no relay knows, stays on disk, hidden, for 14 days.
