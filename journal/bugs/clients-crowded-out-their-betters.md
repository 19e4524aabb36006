# One stranger could shut out the others, and clients the operator

**Found by** the list of known bugs (K138 and K139), and an independent, model-run test of overload.

**How it showed.** Strangers used up the checks of handles, even for clients with a password. One stranger could take all that strangers have. Past the limit of sockets, status and orders were refused.

**Cause.** There were two classes of client, and the checks of handles knew neither.

**Fix.** Each request has one of four ranks: status and orders, a known client, a modest stranger, any other. Sockets, memory, turns, reads and handle checks each keep some room from every lower rank.
A stranger is modest while its address has at most 8 requests open, and makes 5 a second.

**Rejected.** A cap for each address. Behind a proxy that names none, it would cap all strangers together. With ranks they keep the sockets and memory that they had.

**Left.** Somebody with hundreds of addresses can fill the modest strangers' room too.

**Tests.** `server.TestAFullNodeHasRoomForEachHigherRank` and `handles.TestAStrangersFloodLeavesChecksForOthers`.
