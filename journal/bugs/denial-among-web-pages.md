# A denial among web pages purged too much, or did nothing (partly open)

**Found by** the independent test of the fixes for hosts that answer with web pages.

**How it showed.** An unwell host's `RepoNotFound` purged an account if `getLatestCommit` gave it, if the listing was empty, or if the page came by a redirect or from `getLatestCommit` alone.
In a mirror of chosen repos, an account that was really deleted at such a host was served for good.

**Cause.** Only a page straight from `getRepoStatus` counted, and only a sweep's omission could bear a denial out, however empty that listing was.

**Fix** (`hosts/account.go`, `resync/account.go`). A page from either status method counts. The denial then purges only if the stream announced the deletion, or if the listing lacks the account while the host serves another. Otherwise it hides an account that is chosen or no longer listed.

**Cost.** A chosen account is hidden while its unwell host denies it. The last account of such a host is hidden, and not purged, if its event was lost.

**Tests.** `virtual.TestADenialAmongWebPagesHidesAndDoesNotPurge`.

**Still open,** each with a test that is expected to fail:

- Pages with an error status, such as 404, are how well hosts say that they lack a method, so the denial still purges. No fix was tried. `TestADenialAmongErrorPagesDoesNotPurge`.
- In a mirror of the whole network, a silent deletion at a host with pages and no listing is not found. To hide on every such denial was tried, and hid listed accounts during maintenance. `TestASilentDeletionIsFoundAtAHostWithPagesAndNoListing`.

**Since then** the rules have been replaced. [evidence.md](../evidence.md) has the new ones, and the README what is still open.
