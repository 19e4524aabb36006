# Tap's hub never started while any shard lacked a majority

**Found by** the independent test of the clients, in the fix for [erased records](tap-sends-erased-records.md). With one shard down, a new hub sent nothing of the others either.

**Cause.** A new hub first asks each shard for its count of erasures, and was meant to wait half a second. That patience counts only refusals. A replica without a leader does not refuse: it waits for its barrier.

**Fix** (`internal/tap/audit.go`). Each shard is asked by itself, under one deadline.

**Cost.** When the missing shard returns, its old erasures count as new, which can restart the hub once.

**Test.** `TestAHubStartsWhileAnotherShardHasNoLeader`.
