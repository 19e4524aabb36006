# The export is polled during the directory's Retry-After (core-6)

**Found by** an independent, model-run test of the core.

**How it showed.** Seven requests in 40 s, while the shard with the directory's budget was stopped.

**Cause.** The reader went round the deputy, and by itself heeded only a 429.

**Fix.** It asks the deputy, and goes alone only if none comes in five seconds. It then keeps any pause that it has been asked for.

**Test.** `hosts.TestAnOwnerlessRequestHeedsTheRetryAfterOfAnOutage`.
