# A backup that met damage gave up at once, and did not say why

**Found by** the independent test of the operator's tools.

**How it showed.** One copy had a flipped byte. The command ended with "cut short", although sound copies took over a few seconds later.

**Cause.** All five tries ran before the damaged copy had been replaced. The reply had begun, so the node could only break it off.

**Fix.** After damage the tries wait 2, 6, 18 and 54 s. A node that gives up ends the stream with a frame that holds the reason.

**Test.** `TestABackupThatFailsMidwaySaysWhy` in `internal/engine`.
