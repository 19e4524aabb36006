# A return brought back an app's copies of records that were gone (verify-4)

**Found by** an independent, model-run test of [the fix for mends-5](returned-keys-spoil-released-apps.md).

**How it showed.** An app kept each record under its path, and only counted down in `Purge`. The account returned at another host without one post, and the app served that post again.

**Cause.** Keys counted as left to the mirror only if the purge had not read the records.

**Fix** (`internal/app/shapes.go`). The return shows how the app names keys after records: the text around a path or a TID. No sealed key of such a shape comes back.

**Not chosen.** Giving nothing back to an app that counts down would cost K168's app its count of live commits.

**Cost.** An app that keeps deleted records under such keys loses them at a purge, as in the release, unless it sets `KeepPrivateKeys`.

**Still open.** A key that does not show its record, such as a hash, or whose shape no returning record has, comes back. It looks like one that no load can make again.

**Tests.** Two stories of `virtual.TestAppsThatLeaveTheirKeysToTheMirrorStayExactAfterAReturn` use `countRecords`, and the second is expected to fail. `app.TestOnlyKeysThatAreNamedLikeThoseOfLoadedRecordsFit`.
