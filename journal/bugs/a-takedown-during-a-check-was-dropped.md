# A takedown on a host's own stream was dropped during a check

**Found by** an independent, model-run test of the sync core (streams-9).

**How it showed.** The answer to the reactivation before it showed the account until the next listing.

**Cause.** The event counted as a row, which a check in progress overrules.

**Fix.** `Repo.HostAnnounced` outdates the answer that is on its way.

**Tests.** `actor.TestAHostsEventOutdatesTheAnswerThatIsOnItsWay`.
