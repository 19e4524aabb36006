# Tap's npm client before 0.4.0 hangs if its connection breaks during an event (open)

**Found by** the list of known bugs (K136). This is from the source of 0.3.12.

`start` awaits each event's handler inside its loop over the socket, and only that loop connects again. The handler awaits its ack. If the socket is closed by then, `bufferAndSendAck` waits for the next connection, which waits for the handler.

From then on the client has no connection, and opens none. So nothing that a node sends can reach it.
A node can only avoid being the cause: it [paces events](tap-client-hangs-in-a-backfill.md), keeps the connection while the hub moves, and waits for acks as it stops.
It cannot prevent a crash or a broken link. Nor can it keep the client from ending its own connection when a handler keeps it from reading pongs for a whole heartbeat. Never sending more than the client reads at once would, but 16 events on which the app fails would then stop the channel until they time out.

The fix must be the client's. An app can also send its acks without awaiting them.
