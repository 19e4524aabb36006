# An export that ended before the first reply left its consumer, and did not say so

**Found by** the independent tests of the outlets and of the promises, with Ctrl-C or a killed node in the first 100 ms.

**Cause.** The command took a lost reply to mean that no consumer had been created.

**Fix** (`cli/export.go`). An interrupted export waits for the reply, and then drops the consumer as usual. With no reply, or a 5xx, it names the consumer and says how to drop it.

**Rejected.** Dropping it without a reply, in the command or in the node. The name may be another program's, and a drop may overtake the creation or hit the next run's consumer.

**Cost.** Ctrl-C can take 3 s longer.

**Test.** `cli.TestAnExportThatEndsBeforeTheReplyDropsItsConsumerOrSaysSo`.
