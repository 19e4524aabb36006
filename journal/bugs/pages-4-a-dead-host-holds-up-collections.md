# Healthy, while a dead host holds up added collections

Found by an independent, model-run test of the pages.

- **How it showed:** "189 to fetch again" for 15 minutes, with no warning.
- **Cause:** `HostsUnreachable` looked only at first loads.
- **Fix:** It also names each of the largest hosts that is down while repos are to be fetched again.
- **Test:** `server.TestThePageNamesAHostThatHoldsUpAddedCollections`.
