# Larkfeed ranked by likes that it does not keep (ranges-2)

**Found by** an independent, model-run test of the new reads.

**How it showed.** `sort=top` gave `"likes": 0` with no mark.

**Cause.** Only the posts were checked against the kept collections.

**Fix.** It is refused as not kept.

**Test.** `larkfeed.TestWhatIsNotKeptHasNoCount`.
