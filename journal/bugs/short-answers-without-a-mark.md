# Two kinds of short answer had no mark

**Found by** reading, while the rule for whole answers was built.

**How it showed.** A first load that had caught up with an unfinished listing looked whole. An app's route that did not use `httpjson.Handler` got no header, and other Go code could not ask.

**Cause.** `unloaded` counted only known repos. Only `httpjson` gathered a request's reasons.

**Fix.** When no known repo waits, the node asks the hosts' owners for first listings, or looks at the signal collection's list. The server marks every route's reply, and `Engine.Partial` gives the reasons.

**Tests.** `virtual.TestAnUnfinishedFirstListingMarksAnswers` and `TestAPlainRouteSaysThatItsAnswerIsPartial`.

While a shard's leader has yet to take up its hosts, the last answer about listings stands. At first that gave the mark `unknown`, and the tests of upgrades failed, since whole answers carried it while a leader converted old rows. A node that has had no answer yet gives no mark then. Reading the stored rows of the hosts would close that.
