# One large record stopped the Go client and the sink on a slow link

**Found by** the independent test of the outlets. At 4 Mbit/s, a record that is 6 MB as JSON timed out on every try, though bytes kept coming.

**Cause.** The 10 s deadline covered a whole message. So did the TypeScript example's timer, and the export's wait for a frame.

**Fix.** All three measure silence. The firehose already did, and the directory's stream has no deadline for a message.

**Cost.** The Go client sets a deadline for each read. It stays with a node that is slow but never silent.

**Test.** `client.TestOnlySilenceEndsTheWaitForAMessage` and `interop.TestTheTypeScriptSinkWaitsWhileAMessageArrives`. The export's wait has none of its own.
