# Two kinds of short answer had no mark

**Found by** reading, while the rule for whole answers was built.

**How it showed.** A first load that had caught up with an unfinished listing looked whole. An app's route that did not use `httpjson.Handler` got no header, and other Go code could not ask.

**Cause.** `unloaded` counted only known repos. Only `httpjson` gathered a request's reasons.

**Fix.** When no known repo waits, the node asks the hosts' owners for first listings, or looks at the signal collection's list. The server marks every route's reply, and `Engine.Partial` gives the reasons.

**Tests.** `virtual.TestAnUnfinishedFirstListingMarksAnswers` and `TestAPlainRouteSaysThatItsAnswerIsPartial`.
