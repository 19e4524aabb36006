# A short outage of the relay turned sound commits into snapshots

**Found by** the independent test of syncing, as a lead.

**How it showed.** After the relay's connections had been silent for 12 s, 3,730 repos got a snapshot in place of commits that the relay still had.

**Cause.** Silence starts a sweep, whose listings run ahead of the stream. Their fetches waited only while commits had arrived within the last 15 s, and a
silence of 12 s with a hanging reconnect lasts longer. Yet the mirror can tell this from a quiet stream: a quiet relay returns the frame at the cursor.

**Fix.** A shard counts as behind its stream while there is no connection, or none that has returned that frame, for up to a minute after the last frame.

**Cost.** When a relay dies, the first repairs from listings come up to a minute later, and not 15 s. So they do on a quiet relay that keeps no window.

**Test.** `TestLateRelaySeeds` in `internal/virtual`, which is also the first run that delays the stream against the listings.
`firehose.TestAShardIsBehindWhileItsStreamIsInterrupted` and `TestALongOutageHoldsNothingBack`.
