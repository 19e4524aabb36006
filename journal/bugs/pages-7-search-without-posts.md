# A search does not say that posts are not kept

Found by an independent, model-run test of the pages.

- **How it showed:** "No post has all of this".
- **Cause:** An empty result had one text.
- **Fix:** After an empty result the page asks whether posts are kept.
- **Test:** `larkfeed.TestThePageSaysWhatTheMirrorLeavesOut`.
