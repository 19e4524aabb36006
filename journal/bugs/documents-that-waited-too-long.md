# Sound documents were refused for an hour, or for good

**Found by** the independent test of the identity fixes. The fix for documents that go back had caused each.

| How it showed | Cause | Fix |
|---|---|---|
| A `did:web` that had not signed with its newest key never recovered from a passing 404. | The 404 retired the key, and only a signature could bring it back. | A document that restores just what the last one lacked is believed. |
| The same rule let a 404 bring back a key that really was retired. | It believed any key while none was held. | It is gone. |
| With chosen repos and logs that failed, an idle account that moved stayed hidden, and a new key was never taken. | The export still had the held operation, as it always has when a later one follows. And an idle account has no new signature to show. | The export is not asked about a new key at the same host, or a new host once the account has left the old one. The held commit at the new host will do. |
| An idle account that a false 410 had purged, or that was tracked again after a recovery, took an hour to return. | The short way back from a tombstone needed the status `deleted` and a directory without logs. | It needs only a held tombstone that the export lacks. |

Asking the export less would have let a key through that lay between two lookups. So a log now retires every value that it shows before the held ones.

**Not changed.** After an `#identity` event, a repo's commits wait while the directory is down, even if a new handle has shown. The event may tell of a key as well.

**Cost.** While logs fail, a move or a new key takes five to six minutes.

**Tests.** `actor/return_test.go`.
