# A history counted as read too early, or never (K176, K124, reads-15, L11)

**Found by** an independent, model-run test of the known bugs, and of reads. A pause of 12 s gave 10 of 20 labels with status 200. A busy labeler with a slow clock, or one that answered no ping, gave 503 for good. A backlog did not show in `behind_s`.

**Cause.** Quiet and dates stood in for the end, and the verdict lasted as long as the connection.

**Fix.** `labels/head.go` asks the labeler where its stream ends. The age is that of the last evidence. `journal/labels.md` has the options.

**Tests.** `TestNeitherAPauseNorADateEndsAHistory`, `TestABusyLabelerWithASlowClockIsLoaded`, `TestABacklogShowsInTheLabelsAge`.
