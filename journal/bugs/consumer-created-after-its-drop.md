# A consumer could appear after its drop had been answered

**Found by** the independent check of the promises, 12 times in 6,112 tries with nodes paused for moments.

**How it showed.** A client connected under a new name, hung up before its first cursor, and dropped the name at another node. The drop answered 404 or 200, and the consumer was there afterwards.

**Cause.** A creation is an order, and is kept in line with other orders. But a drop began with two plain reads, of the list and of each shard's head, and a creation that was on its way fell after them.

**Fix.** A drop first puts an empty order through every shard. Any earlier creation has then happened, or has lost its ticket.

**Cost.** One more write in each shard for a drop. The 404 for an unknown name now needs every shard to take writes.

**Test.** `engine.TestADropSeesAConsumerWhoseCreationIsOnItsWay`.
