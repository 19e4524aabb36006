# An order that had timed out at a paused node ran when it woke

**Found by** the second independent test of the core, in the code that fixed `late-order.md`.

**How it showed.** `unhide` was sent to a paused node, timed out, and was repeated at another. `hide` followed. When the node woke, the account was served again: in 1 of 15 pauses with one request waiting, and in half of them with forty.

**Cause.** The woken node read the request from its socket, and so fetched the newest ticket. Only the HTTP server's noticing the closed socket could stop it, and that raced with the order.

**Fix.** Once it holds its tickets, the node asks the kernel whether the client has hung up. If it has not, anything that the client does after hanging up gets later tickets.

**What no node can know.** A client whose hang-up is itself held up in the network, or in a proxy, looks like one that still waits. Its order is then one without an answer, which may take effect at any later time.

**Cost.** One system call for each try of an order.

**Test.** `TestAnOrderWhoseClientHasHungUpIsNotGiven` in `internal/engine`, and `TestAHangUpIsSeenBehindAnUnreadRequest` in `internal/server`.
