# The TypeScript example missed all history in a new database

**Found by** the independent test of the outlets. Run against a second database under the same name, it had 0 of 132 posts and said nothing.

**Cause.** Without a stored cursor it sent none, which means the consumer's last ack.

**Fix** (`examples/typescript/sink.ts`). It sends `cursor=empty`, which the node refuses once the consumer has acked.

**Test.** `TestTypeScriptExampleRefusesANewDatabaseForAConsumerThatHasAcked`.
