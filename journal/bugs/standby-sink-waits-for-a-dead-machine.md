# A standby sink waited 15 minutes for a dead machine

**Found by** the independent test of the feed, which took the first sink's link away under traffic. The standby took over after 928 s, where 25 are promised. On a quiet stream it took 19 s.

**Cause.** The sink set only the server's keepalives. Linux sends none while data is unacknowledged, and a busy sink nearly always has a reply on its way. The dead session kept its lock until the kernel gave up retransmitting.

**Fix.** The session also sets `tcp_user_timeout`. The sink's own socket had the same gap towards a database whose machine dies, with keepalives at the driver's default, so it now gets both settings too.

**Cost.** PostgreSQL 12 or later. A server that takes no byte of a `COPY` for 25 s, as behind a lock, also makes the sink roll back and try again.

**Test.** `TestBothEndsGiveUpOnDataThatIsNotAcknowledged` reads the option from both sockets. The deaths themselves need network namespaces, and were staged by script. With the database's packets dropped under traffic, the sink notices after 26 s; before, it had not after 62 s.
