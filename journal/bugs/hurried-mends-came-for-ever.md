# A slow Tap app got one repo's mends for ever (last-2)

**Found by** an independent, model-run test of the fixes to setting events aside.

**How it showed.** One event was set aside with 50 behind it. An app that takes 3 s for each, and acks all, then got that repo's mends about once a second, with no end.

**Cause.** The events behind a failing one get a try of one second. Their mends got the same, and came back after a timeout, so the repo's queue never emptied.

**Fix.** A mend that is set aside waits an hour, however it came to be.

**Test.** `tap.TestAMendThatIsSetAsideAfterAShortTryWaitsLong`.
