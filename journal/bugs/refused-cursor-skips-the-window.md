# After a refused cursor, commits that the relay still had came as repairs

**Found by** seed 20237 of the runs in virtual time.

**How it showed.** A node came back with a cursor from before the relay's window, and the relay answered 400. A commit sent just before the node had connected reached the feed as a snapshot.

**Wrong guess.** That nothing could have brought the commit, and that the checker's rule was too strict. The commit was in the relay's window.

**Cause.** A relay that follows the spec answers an old cursor with its whole window. With one that refuses, the mirror went straight to the live stream.

**Fix.** When a cursor is turned down, a probe asks for cursor 0. If that works, the shards replay the window, under the usual rule for abandoning a long one. Otherwise they go live, as before.
Without the probe, a relay that refuses cursor 0 too had its sweep ordered before the stream was back.

**Cost.** One more connection, and up to 50,000 old frames.

**Test.** `firehose.TestARelayThatRefusesOldCursorsIsAskedForItsWindow`, and the seed, which failed 6 times of 6.
