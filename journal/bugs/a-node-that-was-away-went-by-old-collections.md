# A node that was away went by old collections

**Found by** an independent, model-run test (counts-2 and 3).

**How it showed.** A node that had missed `collections set --drop` answered `"likes":0` with no mark. One that was cut off refused a newly kept collection with 400, which no client retries.

**Cause.** A route asked the node's own replica what is kept, and then read shards that had a later list. Nothing compared the two. After a second without an answer, the node's own word passed for the mirror's.

**Fix.** The request remembers the list that it was given. A read compares that with the census's, to which each shard already compares its own, and marks `collections` if they differ. `httpjson.Handler` turns an `ErrNotKept` into 503 if the list was not confirmed. It costs one comparison of lists for each read.

**Left.** The feed, exports and Tap still refuse a filter by the node's own word.

**Test.** `TestMarksFollowOrdersAndSettings` in internal/virtual: `missedChangeOfCollections`.
