# `apps drop` succeeded while another node still had the app

**Found by** reading. The app's state was deleted, and that node's shards then built it again.

**Cause.** Only the program of the node that took the order was looked at.

**Fix** (`internal/engine/versions.go`). The order is refused while any node that answers has the version. One that is down does not count, since the order is also the way to go on without it.

**Cost.** One survey of the cluster for each drop.

**Test.** `engine.TestAnAppThatAnotherNodeHasIsNotDropped`.
