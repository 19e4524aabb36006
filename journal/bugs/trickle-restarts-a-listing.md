# A trickle of commits kept a listing from ending

**Found by** the independent test of the sync core.

**How it showed.** With a listing of 6 s and a commit every 4 s, a lost commit was not found in 33 minutes.

**Cause.** A slow listing begins again when its host goes quiet, three times at most. A restart within 5 s was free, and after each commit there was one.

**Fix.** An early restart counts as its share of 5 s, so at most 15 s are thrown away like that. Counting each in full would let three
stutters of the stream cost the big host a whole second listing. It costs nothing.

**Test.** `sweep.TestATrickleOfCommitsDoesNotKeepAListingFromEnding`. Its first form passed without the fix, because the test's host answered even a request that had been cancelled.
