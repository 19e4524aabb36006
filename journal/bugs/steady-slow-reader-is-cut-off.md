# A client that read steadily at 8 KB/s was cut off as stalled

**Found by** the independent test of the outlets, on an idle node. The documented floor is 64 KB a minute.

**Cause.** Go listens with Multipath TCP by default, and such a listener's connections do not inherit `TCP_NOTSENT_LOWAT`. The kernel took megabytes, and woke a write only when a third had drained, long after its deadline.

**Fix.** Nodes listen with plain TCP. Nothing here used several paths, so it costs nothing.

**Test.** `TestAcceptedConnectionsHaveTheLimitOnUnsentBytes`. It can fail only on a kernel that has Multipath TCP.
