# Two kinds of short answer had no mark

**Found by** reading, while the rule for whole answers was built.

**How it showed.** A first load that had caught up with an unfinished listing looked whole. An app's route that did not use `httpjson.Handler` got no header, and other Go code could not ask.

**Cause.** `unloaded` counted only known repos. Only `httpjson` gathered a request's reasons.

**Fix.** When no known repo waits, the node asks the hosts' owners for first listings, or looks at the signal collection's list. The server marks every route's reply, and `Engine.Partial` gives the reasons.

**Tests.** `virtual.TestAnUnfinishedFirstListingMarksAnswers` and `TestAPlainRouteSaysThatItsAnswerIsPartial`.

A leader that had yet to take up its hosts gave no answer about listings. At first that gave the mark `unknown`, and the tests of upgrades failed, since whole answers carried it while a leader converted old rows. Then the last answer stood, so a node that had had none gave no mark.
Now such a leader counts from the hosts' stored rows, and silence is `unknown` again. Tests: `hosts.TestALeaderThatIsStartingTellsOfUnfinishedListings`, `query.TestAnUnansweredQuestionAboutListingsMarksAnswers`.
