# Taken-down accounts' commits used up their host's allowance

**Found by** an independent, model-run test of clients' requests (t-record-4).

**How it showed.** Each commit that a second relay carried cost a question to the host and one to the relay.

**Cause.** A signed commit of a hidden account always asked for a check.

**Fix.** Under a relay's takedown, one check in two minutes.

**Tests.** `actor.TestATakenDownAccountsCommitsCostFewQuestions`.
