# A mended version of an app was never built

**Found by** the independent test of apps.

**How it showed.** The live version failed on an account that had returned from hiding. Version 2 then waited for that repo for good, with version 1's error.

**Cause.** One replay gave the repo to every version that lacked it, and the live version's error threw away its successor's rows too.

**Fix.** A build leaves out the versions that are waiting for the repo's own replay.

**Test.** `TestANewVersionIsBuiltAlthoughTheLiveOneFailsOnAReturningAccount` in `internal/engine`.
