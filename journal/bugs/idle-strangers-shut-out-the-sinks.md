# Idle strangers shut out the clients that have the password

**Found by** an independent, model-run test of the clients and connectors. With Jetstream open to all, 1,321 idle clients from as many addresses stopped the PostgreSQL sink.

**Cause.** Modest strangers could stay until 13/16 of the clients' memory was held, and a known client's large claim is refused above 12/16.

**Fix** (`internal/memory/clients.go`). Modest strangers may stay up to 11/16, as all could in the last release, and others up to 10/16.

**Cost.** One address can keep a tenth fewer streams open.

**Test.** `TestStrangersWhoStayLeaveRoomForAKnownClientsLargeAnswer`.
