# A consumer that reconnected during a purge was never sent it

**Found by** the independent test of the feed. The review of the change log found the siblings.

**Cause.** Whether a repo was sent at a position depended on its *present* state. A second reading found it inactive and marked it as withheld, though the first had sent it, and a withheld repo's purge is left out.
The present `Damaged` had the same effect: a later snapshot came on top of what the consumer kept.

**Fix.** A hiding that no entry has told yet gets a position of its own, so each reading decides the same. That also keeps an erased person from a consumer that is newer than the order. Damage and erasure
cannot be undone like that, so there the mark notes that an earlier connection may have sent the repo, and a plain consumer lapses at its next change.

**Cost.** A plain consumer that reads again while a repo is damaged is stopped, where it went on and could be wrong.

**Tests.** In `changelog`: `TestAConsumerThatReadsAgainBeforeAPurgeIsLoggedGetsThePurge`, `TestAConsumerThatIsNewerThanAnErasureNeverGetsTheRecords`, `TestAConsumerThatReadsAgainDuringDamageIsNotLeftWithADeletedRecord`, and the random
`TestAConsumerThatKeepsWhatItGotEndsExactOrIsStopped`. That one first failed 3 of 150 seeds by its own fault: it went back past its ack, and then jumped forward to it.
