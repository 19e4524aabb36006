# Valid labels made a node panic at every start

**Found by** an independent, model-run test of reads. 2,000 labels with subjects of 8 KB became one proposal of 60 MB.

**Cause.** Batches were bounded by count, and a proposal over 48 MiB panicked.

**Fix.** A follower sends at 1 MiB, and a leader writes any batch in parts of that size, moving its place only with the last. Erasing labels is bounded in bytes, a trim of an app's log in rows, and the repos noted for all consumers in number. A proposal that is still too large ends its lead with an error in the log, since later ones build on it.

**Cost.** Past 524,288 named repos in a shard, erasures wait for a further consumer as if it wanted every repo.

**Tests.** `TestAHistoryOfLongLabelsIsKept`, `TestALargeBatchIsWrittenInPartsAndThePlaceMovesLast`, `TestAProposalThatIsTooLargeEndsOnlyItsLead` and `TestConsumersOfManyNamedReposFitInOneEntry`.
