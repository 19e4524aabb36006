# An operation that the directory had removed stayed in force

**Found by** the independent test that read the outside services' own source and reports. The directory's operator removed operations in November 2025.

**How it showed.** The DID went back to its earlier state, and nothing was added to the export. The owner's commits were refused for good, and the removed key went on signing.
The first release had this right.

**Cause.** We had fixed the opposite fault: a replica that stays behind must not bring a retired key back. So a log that lacked the held identity counted as behind, however long that lasted.
A stale replica and a removal give the same document and the same log, byte for byte.

| Option | Verdict |
|---|---|
| Believe the document after five minutes | It passes the script, and brings back the forgery through a stale replica. |
| Ask the export whether it still has the operation | Kept, but only as a veto. An export that lacks it may be behind too, or may not take dates as cursors. |
| Ask the host that the document names which key it signs with | Kept. After a real change it has the new key or no longer has the account. After a removal it goes on with the old one. |

**Fix.** `actor/answer.go`. The state keeps the directory's date for the newest operation seen, which also tells the log A, B, A from A, B, A, B.
An overruled document is looked up again every five minutes. The host's last commit must be from after the change: a host need not sign anew when the key changes,
so an older commit proves nothing. An idle account would then never mend, so an hour after the change the older commit will do.

**Cost.** While a document disagrees, each lookup may add a log, a page of the export and the first 256 KiB of the repo. An idle account whose operation was removed has no usable key for up to an hour; its next commit ends that.

**What cannot be fixed.** A former host that still signs with the old key, together with documents and an export that both lack the operation, is exactly a removal.
And a removal that nothing prompts a lookup for is not noticed, since the directory does not announce it.

**Tests.** `actor.TestTheMirrorEndsAtTheDirectorysIdentity` draws thefts of the key, host, handle and a tombstone, each undone, removed or missed.
`TestARemovedOperationsKeySignsNothingOnceTheOwnerHasCommitted`, `TestALogThatEndsAtAnEarlierReturnIsBehind` and
`TestAnExportThatHasTheOperationOutweighsAStaleReplicaAndTheFormerHost` hold single cases. The older test of a replica that stays behind passes unchanged.
