# A record of no bytes lost its CID in history

**Found by** the independent test of the outlets. The sink, the export and Tap had an empty `cid` for it.

**Cause.** The change log leaves out a CID that the record gives, and takes an empty record for none. Live changes kept the CID for that case, but records read from a stored copy did not.

**Fix** (`internal/changelog/past.go`). They keep it too.

**Cost.** None.

**Test.** `changelog.TestARecordOfNoBytesHasItsCIDInHistory`.
