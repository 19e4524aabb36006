# A cached answer undid a listed takedown (last-3)

**Found by** an independent, model-run test of the fix for record-9.

**How it showed.** An event showed an account. The relay took it down, that event was lost, and its list was read within the minute. Its `getRepoStatus` still said active, and the account was served until the next reading of the list, which for the whole network is a day later.

**Cause.** In that minute either the row or the answer may be the older word. The answer was believed, and the relay dropped from the account's record, so nothing asked it again.

**Fix.** The account is still shown, but the relay stays on record as `lifted`. It is asked again at doubling intervals, until six minutes after the activation. Nothing new is stored.
By reading, the time of a takedown's event also outlived a lifting by an answer, and then kept a later listed takedown from being protected at all. It is now cleared.

**Left.** The account is served for up to twice as long as the relay's cache lasts, and six minutes at most. Nothing tells this case from record-9 any sooner, so the tester's limit of 45 s is still missed.

**Cost.** Up to seven more questions to the host and the relay, in that case alone.

**Test.** `virtual.TestACachedAnswerUndoesAListedTakedownOnlyForAWhile`: all six stories fail without the later questions.
