# A host that gave a web page for getRepoStatus kept an account hidden

**Found by** the independent test of the late fixes.

**How it showed.** A host answered every path that it did not know with 200 and HTML. An account that was deactivated and came back stayed hidden, with its commits waiting.

**Cause.** Only a 4xx or a 501 showed that a method is missing. A reply that is no JSON was a failure, and was asked for again.

**Fix.** A web page for a status method counts as a 404 does, so `getLatestCommit` or the export's header answers. A host that gives pages for everything still confirms nothing. A relay's page remains a failure.

**Test.** `virtual.TestOddHosts`.
