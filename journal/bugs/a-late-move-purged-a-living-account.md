# A move that showed over five minutes late purged a living account (K168)

**Found by** an independent, model-run test. The old host announced a deletion, and the directory showed the move 330 s later. The account was purged and loaded again, and an app lost its private key.

**Cause.** A directory that lags answers as a quiet one does, so the purge went ahead on a lookup five minutes after the denial.

| Option | |
|---|---|
| Wait until the export shows a later entry | At a quiet directory nothing would be purged. |
| Wait longer for every deletion | One that a poll finds can be five minutes old already, and counters must match within ten. |
| Give every app its keys back | It makes released apps wrong: see `sealed-keys.md`. |
| **Use all of the ten minutes where the deletion's time is known** (kept) | That is a deletion which the stream announced, and the host bore out within 30 s. It waits eight and a half minutes. |

**Cost.** At a quiet directory, and for a `did:web`, such an account is hidden for three and a half minutes more before its purge. A busy directory changes nothing.

**Left.** This moves the limit. A move that shows later still costs a purge, and no wait within ten minutes can prevent that.

**Test.** "the move shows eight minutes late" in `virtual.TestAMoveThatShowsLateCostsNoPrivateKey`. Its story of nine minutes is expected to fail.
