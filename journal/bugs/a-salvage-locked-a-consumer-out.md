# After a salvage, `cursor=empty` was refused for good (rescue-7)

**Found by** an independent, model-run test of the operator's tools. The PostgreSQL sink emptied its tables, and then exited with `CursorLapsed`.

**Cause.** A salvage that loses a shard writes its consumers without acks. Such a one was taken for new, and restarted at position 0, before its own beginning.

**Fix.** An ack from before the consumer's beginning counts as lost, so it starts again like any that has acked.

**Test.** `engine.TestAConsumerWhoseAckASalvageLostCanStartAgain`.
