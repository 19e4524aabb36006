# Tap's app went wrong in silence when a copy was damaged

**Found by** the independent test of the outlets, with one flipped bit on a lone node. Both bugs came from sparing Tap a lapse.

**It never heard of a deletion or takedown.** The saved position was before the repo's snapshot, which the app had. The second reading withheld the damaged repo, and dropped its later entries.
Now the mark says that the repo may have been sent, as for other consumers. Tap then gets each change's own events, which do no harm to an app that lacks the repo, and the whole repo once it can be read (`internal/changelog/read.go`).

**It kept a deleted record after a resync.** The delete of a record that cannot be read is unknown. A false `deleted` event, followed by the repo, would be exact, but an app may do more on that than forget records.
So the shard notes such a resync, and the channel answers 410 until the operator resumes or drops it (`internal/changelog/unsure.go`). It is noted, and not met by the reader, since only a new connection can be told why.

**Cost.** The resync of a damaged repo stops Tap's channel until one command. One more field in a shard's header, and one in a consumer's row.

**Left.** Jetstream has no way to say so, and its clients miss those deletes.

**Tests.** `changelog.TestTapHearsOfARepoThatItWasSentAndCannotReadAgain` and `TestTapIsStoppedByAResyncThatMayLackDeletesUntilItIsResumed`.
