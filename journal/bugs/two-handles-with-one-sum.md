# A stored check of a handle was taken for another handle's

**Found by** a repeat of `tap.TestEveryHandleFollowsThoughChecksOutgrowMemoryAndHubsStop`.

**How it showed.** Once, two events with one id had different handles.

**Cause.** A stored check knew its handle by 16 bits, so one rename in 65,536 passed for no change.

**Fix.** From version 8 it has 32.

**Test.** `tap.TestAStoredCheckIsOfNoOtherHandle`.
