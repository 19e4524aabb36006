# A backup never ends on a store that ignores `?versions`

Found by an independent, model-run test of the fixes to backups. The fix of outside-3 caused it.

- **How it showed:** `backup` asked for the same page for ever.
- **Cause:** the store gave a plain listing that was truncated, with no marker that the SDK's pager knows.
- **Fix:** such a page ends the listing of versions.
- **Test:** `bucket.TestAStoreMayIgnoreTheQuestionForVersions`.
