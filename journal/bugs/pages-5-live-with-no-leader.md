# The status page says live with no leader

Found by an independent, model-run test of the pages.

- **How it showed:** A green "live" with two nodes of three frozen.
- **Cause:** The page ignored `staleness.live` and `Unavailable`.
- **Fix:** It heeds both.
- **Test:** `server.TestThePageSaysWhenTheMirrorIsStale`.
