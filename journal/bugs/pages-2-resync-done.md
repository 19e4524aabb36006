# A host's resync says done when nothing was fetched

Found by an independent, model-run test of the pages.

- **How it showed:** "Resync done" with a dead host, or when every download failed.
- **Cause:** An empty queue counted as success.
- **Fix:** It waits while the host is held or has repos to load, and then names those that are not in step. Nothing counts failed downloads by host, so it gives the cluster's count since the order.
- **Test:** `server.TestAHostsResyncIsDoneOnlyIfItsDownloadsWork`.

The first try failed its own test: a download that confirms the stored revision was counted as a failure. It no longer is.
