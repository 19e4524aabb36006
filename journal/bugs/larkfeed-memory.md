# Long queries and posts full of hashtags took gigabytes (reads-8, reads-9)

**Found by** an independent, model-run test of reads. 500 searches of 1 MB took 8 GiB, and ten posts took the front page down.

**Cause.** Every word and tag was gathered and sorted before any bound.

**Fix.** A query is at most 4 KB. The front page counts tags in a post's first 3,000 bytes, the lexicon's limit. Search walks a post's tags without keeping them, and reads of posts stop at the deadline.

**Tests.** `TestALongQueryIsRefusedBeforeItIsSplit`, `TestTheFrontPageCountsHashtagsOnlyWithinAPostsLawfulLength`.
