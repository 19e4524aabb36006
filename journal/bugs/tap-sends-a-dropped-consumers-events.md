# After a drop, Tap's channel sent the old consumer's events

**Found by** the independent test of the outlets. The app connected with empty tables after `consumers drop tap`, got a deleted account's post from the old queue, and was never told of the deletion.

**Cause.** The hub outlives its clients, and learnt of a drop only by reading the log. With its windows full, it read nothing.

**Fix** (`internal/tap/audit.go`). Before a client is attached, and once a second, the hub checks that its consumer is still the one in shard 0. A drop is answered only once every shard has it, so one shard is enough.

**Cost.** One confirmed read for each attachment.

**Test.** `TestAfterADropTheChannelSendsNothingOfTheOldConsumer`.
