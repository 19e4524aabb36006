# One invalid path froze a whole repo

**Found by** a review of what the mirror assumes of others, and shown by the reproduction of the known bugs.

**How it showed.** After one commit with `@` in a record key, the repo never moved again, and a post that its owner then deleted stayed served.

**Cause.** By design: an invalid path refused its commit and every later export, so that no app would meet one.

**Fix.** The entry is verified and stored like any other, since the root and `getRepo` need it. It is left out at the three places where records leave the store: the ops
for apps and the change log, the stored copy as consumers read it, and record reads. Keeping only its CID, as for a collection that is not mirrored, would have made `getRepo` fail for that repo.

**Cost.** A path's syntax is now checked as it goes out, once for each app and consumer, and no longer once as it comes in. Not measured. A repo's count of records includes such entries.

**Tests.** `apptest.TestEntriesUnderInvalidPathsAreLeftOutAndFreezeNothing`. Two tests of `verify` demanded the refusal, and now demand that the entry is passed on.
