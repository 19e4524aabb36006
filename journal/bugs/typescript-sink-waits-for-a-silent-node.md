# The TypeScript example waited for a silent node for ever

**Found by** the independent test of the clients, by reading.

**Cause.** It had no timeout, so it never exited when its node's machine died.

**Fix.** It hangs up after 10 s without a message. Time spent in the database does not count.

**Test.** `interop.TestTheTypeScriptSinkLeavesASilentNode`.
