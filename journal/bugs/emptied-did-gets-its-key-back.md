# A DID that had dropped its key and host got both back from a lagging replica

**Found by** the independent test of the second set of identity fixes, which had caused it.

**How it showed.** An operation removed the key and the host. With documents over five minutes behind, the former host's commit applied under the retired key.

**Cause.** The mirror holds the same for such an operation as for a tombstone. It searched the export for a tombstone, found none, and took the operation for removed.

**Fix.** That search matches any operation that leaves no key and no host.

**Test.** `identity.TestTheExportHasAnOperationThatLeftNoKeyAndNoHost`.
