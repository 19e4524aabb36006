# A client's ping could end its connection while it was behind

**Found by** the independent test of the outlets, as a lead from reading.

**Cause.** The WebSocket library answers a ping with a write that has a deadline of one second. If that write meets a full socket, it times out, and the connection can never be written to again. Tap's channel had a handler of its own; Jetstream's stream and the feed did not.

**Fix.** All three use `feed.AnswerPings`, which writes pongs beside the reader and with no deadline. A client that has really stopped is still dropped by the limit on writes.

**Cost.** One goroutine for each connection.

**Test.** `TestAPingWhileTheSocketIsFullKeepsTheConnection`.
