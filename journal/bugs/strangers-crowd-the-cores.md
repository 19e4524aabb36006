# Strangers' requests could take all of a node's cores

**Found by** the list of known bugs. Memory and sockets were rationed for clients without a password, and cores were not. The review of the change log added that the memory for undoing a repo's later changes was charged to nobody.

**Cause.** Every admitted request ran at once, so the operator's reads waited behind thousands of runnable goroutines.

**Fix.** Strangers' requests begin their work in turns, four for each core (`internal/server/turns.go`). Pages for Jetstream's replays are made on at most half of the cores (`internal/engine/changes.go`), which also bounds that memory.

A turn ends as soon as the request waits for its client, or after 250 ms. Otherwise a few slow clients would hold every turn. So a crowd whose requests each take longer than that is slowed, and not bounded.
No limit for each stranger is possible: behind the proxy that TLS needs they all have one address, and a forwarded one is whatever the client says.

**Cost.** Requests that wait [held the others up](strangers-wait-behind-a-dead-shard.md). The effect on latency was not measured.

**Test.** `TestACrowdOfStrangersWorksInTurnsAndTheAdminDoesNot`.
