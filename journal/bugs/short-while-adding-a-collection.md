# Answers were short, or failed, while a collection was being added

**Found by** an independent, model-run test of restores (restore-14), one of known bugs (listed-10) and one of the pages (pages-3).

**How it showed.** An export had 1,450 of 8,257 records and backlinks 10 of 20, with no word. Larkfeed's front page gave 503 throughout.

**Cause.** Only reads of single records knew of the change, and one such record failed its whole batch.

**Fix.** Answers and exports say that they are partial. Larkfeed passes over what is not fetched. See [the decision](../whole-answers.md).

**Tests.** `larkfeed.TestAnswersSayThatAnAddedCollectionIsNotFetchedYet`, `cli.TestAnExportSaysThatACollectionIsStillBeingFetched`.
