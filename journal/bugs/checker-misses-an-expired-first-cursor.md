# The checker gave no excuse to a shard that fell out of the relay's window before its first frame

**Found by** `TestLinkSeeds`, at seed 33: "a snapshot folds commits that the stream brought intact".

**What happened.** The cluster began on an empty stream, so each shard's cursor was "the start of the relay's window". Under 2 s after the first frame, a shard lost its majority for 20 s, and still had that cursor.
The relay's window of 256 KB had by then moved on by 450 frames. The mirror reported the loss, and repaired the gap with differences, as P2 and P4 say.

**Cause.** The checker excuses a mirror that asks for frames which the relay has dropped, if its nodes were harmed. But the simulator noted that only for a cursor above 0.

**Fix** (`sim/consumer.go`). It notes it for cursor 0 too, if frames have been dropped. The excuse still needs harmed nodes.

**Not changed.** Another node's ring may still have held those frames. A cursor with no seq does not say whether a ring reaches back to it, so the relay is asked.

**Test.** `go test ./internal/virtual -run TestLinkSeeds -from 33 -seeds 1 -repeat 12` failed before, and passes with 24 repeats.
