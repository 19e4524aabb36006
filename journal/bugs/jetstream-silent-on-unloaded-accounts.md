# Jetstream said nothing of accounts that were not loaded yet

**Found by** the independent test of the clients. While downloads failed, four accounts were deleted, taken down, deactivated and renamed, and a client got no event. An app that came from another Jetstream would serve them for good.

**Cause.** Status and identity were logged only for repos with a copy, since a consumer has nothing of the others.

**Fix** (`internal/changelog/unloaded.go`). Such changes get entries that only Jetstream reads. They hold no handle, which is looked up as they are read, so an erasure has nothing to remove.

**Cost.** A backfill sends one `account` event for each inactive account that it finds. The `identity` event of a DID that the mirror has never heard of is still not passed on.

**Test.** `TestJetstreamTellsOfAnAccountThatWasNeverLoaded`. The change log's random tests write such entries too.
