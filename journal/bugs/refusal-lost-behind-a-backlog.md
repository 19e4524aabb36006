# A consumer that was behind never read its refusal

**Found by** an independent, model-run test of clients and connectors (conn-1).

**How it showed.** A slow program that was taken over saw a reset connection, came back, and ousted its successor. It lacked what that one had acked.

**Cause.** The node closed the socket a second after its last message, which lay behind unread ones. The next ack reset the connection.

**Fix.** After any refusal the node frees the subscription, but keeps the socket until the consumer hangs up, for an hour at most. That serves clients in any language. If the node stops meanwhile, the Go client's failed `Ack` looks for the refusal in what has arrived.

**Test.** `TestAConsumerThatIsBehindStillHearsOfATakeover`, `TestAnAckThatFailsGivesTheRefusalBehindUnreadMessages`.
