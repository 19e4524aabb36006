# Downloads from one host grew with the nodes

**Found by** a run on 24 machines, which put 20,000 sockets on one simulator. The reproduction of the known bugs saw four nodes keep 256 to 273 downloads open at an overworked host.

**Cause.** Each node opened its own window to 64, however slowly the host answered.

**Fix.** The host's owner counts the nodes that fetch from it, and says so with each permit. The part of the window that needs no quick answers is the node's share of 96, and at least 4.
Beyond that it still opens only while downloads stay under twice the fastest, which holds for all nodes together, since they see the same queue at the host.
Counting requests in flight at the owner would have missed the time that a body takes.

**Cost.** Three nodes keep 32 downloads each at a host whose answers vary, where they kept 64.

**Tests.** `dispatch.TestNodesShareTheWindowOfAnOverworkedHost` and `permit.TestAPermitSaysHowManyNodesFetchFromItsHost`.
