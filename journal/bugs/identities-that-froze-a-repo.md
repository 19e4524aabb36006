# Three answers of the directory froze a repo

**Found by** the independent tests of the sync core and of the outside services' source.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One DID's document answered 500 for good. After an `#identity` event no commit applied. | The event distrusts the key until a lookup answers, and only a document was an answer. | After a failure, the end of the DID's log stands in. That also works with no export. | `shard.TestARepoThatFormat2LeftAtAThiefsKeyMends` |
| A DID with 500 operations could not return to an earlier key. | The log was read under a document's limit of 256 KiB. | It is streamed, up to 16 MiB. Past that, the host's signature decides. | `identity.TestALogIsToldFromItsAbsenceAndFromAFailure` |
| A lookup said "DID not registered" just before the export brought two entries. The repo never loaded. | The empty answer counted as a document ahead of the export, so the true key was retired; and no log ever shows an empty identity. | A repo that holds only that answer holds nothing. | `actor.TestTheMirrorEndsAtTheDirectorysIdentity` |

Falling back on the export after a failed lookup was rejected: the event may tell of a change that the export has yet to show.

**Cost.** While the directory is down, each lookup after the first makes two requests. If a DID's document and log both fail, its commits wait.
