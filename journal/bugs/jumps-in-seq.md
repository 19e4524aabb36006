# One limit for jumps in seq was both too wide and too narrow

**How it showed.** The reference relay can replay to the end of a log file and then go live. A jump of 9,000 passed as routine, and hid a takedown. A `seq` in microseconds made every frame a loss.

**Fix.** In a replay the limit is 100, and a `seq` from 10^12 up is a time, with a limit of about a day. Replays lack erased events, so suspecting every step would sweep at each reconnect.
Asking again at a jump would tell a real hole from a cut replay only if the relay did not repeat its fault.

**Left.** A replay that skips under 100 events, or any number under a `seq` that is a time, is not noticed.

**Tests.** `firehose.TestAReplayThatJumpsToTheLiveStreamIsALoss` and `TestASeqThatIsATimeIsNoLoss`.
