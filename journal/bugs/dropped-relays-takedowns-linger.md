# A dropped relay's takedowns lingered

**Found by** an independent, model-run test of the core, as a lead.

**How it showed.** Accounts stayed hidden after the relay that had taken them down was no longer followed.

**Cause.** Any check ends such a takedown, but only the host's listing prompted one. That backs off to six hours.

**Fix.** A shard that finds a relay gone, or a source to be only a host, looks through its repos for takedowns that nobody with a say holds, and has each checked. The pass and its place are stored as a review, so a new leader goes on with it.

**Cost.** One paced scan of the states. A mirror with a host among its sources makes one in each lead.

**Test.** The story of `virtual.TestNoWaitOutlastsItsReason` that drops a relay.
