# A first commit loaded an account that a relay had taken down

**Found by** an independent, model-run test of the sync core (streams-1).

**How it showed.** A late relay, or a host's own stream, brought the account's creation, and it was served for good.

**Cause.** Only a fetch's turn asked the relays.

**Fix.** A first commit waits in the inbox for the bans, and for the same relays that a fetch would ask (`shard/vetting.go`). The relay that carried it is spared, since its takedown would follow in the same stream. A relay that fails is owed a review.

**Tests.** `virtual.TestNoTakedownOrLivingAccountIsLost`, its first two stories.

**Other ways.** Applying first and asking afterwards gives apps a taken-down account's records. Leaving it to a turn at the host makes a new account wait for that host's backfill.

**Cost.** One question for each new account to each other relay whose list hides takedowns, and up to 2 s for its first commit.
