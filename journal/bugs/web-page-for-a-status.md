# A host that gave a web page for getRepoStatus kept an account hidden

**Found by** the independent test of the late fixes.

**How it showed.** A host answered every path that it did not know with 200 and HTML. An account that was deactivated and came back stayed hidden, with its commits waiting.

**Cause.** Only a 4xx or a 501 showed that a method is missing. A reply that is no JSON was a failure, and was asked for again.

**Fix.** A web page for a status method counts as a 404 does, so `getLatestCommit` or the export's header answers. A host that gives pages for everything still confirms nothing. A relay's page remains a failure.

**That fix caused a bug**, which its independent test found. A host in maintenance gave pages for the status methods and `RepoNotFound` for `getRepo`, and an account was purged.
After a page, that reply now counts only if the listing has left the account out, or the stream has announced its deletion.

**Test.** `virtual.TestOddHosts`.
