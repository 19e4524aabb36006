# Counts of chosen accounts are called the network's

Found by an independent, model-run test of the pages.

- **How it showed:** "On the network: 218 posts" for 12 accounts.
- **Cause:** Fixed words.
- **Fix:** The page says how many accounts the counts are of.
- **Test:** `larkfeed.TestThePageSaysWhatTheMirrorLeavesOut`.
