# A shard had no leader for good, after restarts alone

**Found by** the random test of rolling upgrades, twice in some dozen runs of one seed.

**Cause.** Two replicas restarted in a term that the third had missed, and the third had the longest log. A restarted replica votes in no term that it has heard of, and dropped the third's pre-vote in silence.
Nor would it campaign, since it lacked that log. So nothing ever told the third of the term.

**Fix.** Such a pre-vote is refused aloud, as Raft would, which passes the term on.

**Test.** `replica.TestACandidateLearnsOfATermThatItMissed`.
