# A drop that outlived its caller could take a new consumer or app of the same name

**Found by** the review of replication, by reading.

**How it would show.** A drop is given to a node that is cut off, and times out. The operator repeats it elsewhere, and makes the consumer again. The first node returns,
and its drop, which went on in the background, removes the new consumer from every shard. `apps drop` did the same to a version that had been added again.

**Cause.** The drop named no life of the consumer. The shards' own way of finishing a half-done drop did spare newer consumers, but by comparing one shard's clock with another's.

**Fix.** A drop first reads every shard's header, while its caller waits or within a second after. In each shard it then takes only a consumer that began at or before that head of the log,
or a version with an ID up to that shard's last. From there on it can be as late as it likes. A shard that finishes a drop reads the headers too, and then checks that its own
dropped consumer is still there, which shows that no drop had been acknowledged when they were read. No clocks are compared.

**Cost.** A drop begins only when every shard answers. Before, it began on the others, and could not end either.

**Tests.** `TestADropThatWasGivenUpOnSparesALaterConsumer`, `TestADropThatWasGivenUpOnSparesALaterVersion` and `TestADropThatHasNotBegunEndsWithItsCaller` in `internal/engine`.
