# A test of the front page needed a lucky like

**Found by** CI, in `larkfeed.TestAnswersSayThatAnAddedCollectionIsNotFetchedYet`. It then failed in 19 of 60 runs.

**Cause.** The test required a trending post while one of two hosts was down. Of about 185 liked posts, between none and four were fetched posts, and that differed from run to run. The page was right to show none.

**Fix.** The test reads each ranked post by itself, and requires the page to show exactly the fetched ones, in order. It also requires that the latest posts, which take the same path, are shown. A first try required some ranked post to be unfetched, which was luck again: 4 of 150 runs had none, since most likes name no repo of the network.

**Lesson.** It had passed the few times that it was run. Run a new test twenty times before it lands.
