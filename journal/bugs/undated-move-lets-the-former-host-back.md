# A move that was followed while logs failed could be undone by the former host

**Found by** the independent test of the second set of identity fixes.

**How it showed.** A chosen repo moved while the directory's logs gave 503. Later a lagging replica showed the old document, and the former host's commit applied.

**Cause.** With no log, the mirror kept the date of the operation before the move. One page of the export from that date did not reach the move, which so counted as removed.
The actor's rig searched the whole export, and could not show it.

**Fix.** A full page that has another operation of the DID at that date proves nothing, so the search fails and the former host is not heard.

**Cost.** If the directory really removed such a move, the repo stayed at it. That has [its own fix](undated-move-stays.md).

**Its test found a way round.** A page of under 1,000 lines was taken for the export's end, but a directory may give pages of any size. Now the next page must be empty too (`identity.TestAShortPageIsNotTakenForTheExportsEnd`).

**Test.** `identity.TestAPageFromAnEarlierOperationOnDoesNotShowThatALaterOneIsRemoved`. The rig now reads one page of a busy directory too.
That showed that the fix had left [a false tombstone in force](false-tombstone-stays.md).
