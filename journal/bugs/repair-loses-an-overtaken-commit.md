# Jetstream lost an overtaken commit if a repair came before its frame

**Found by** the independent test of [the fix for repairs that replayed history](repair-replays-history-on-jetstream.md), which had caused it.

**How it showed.** A first load had a commit with an old key, and the relay was 5 to 10 s behind. A listing prompted a repair before the commit's frame came. Its record was never sent, in 4 of 4 runs.

**Cause.** Any repair ended the time in which the stream may bring what the load had. But one that a listing prompts says nothing of where the stream is.

**Fix.** The repo keeps the load's revision until a commit applies. A frame at or before it was overtaken by the load, and a later one was covered by a repair.

**Cost.** About nine bytes in the state of a repo without a commit since its load.

**Tests.** `apptest.TestJetstreamSendsAnOvertakenCommitThatComesAfterARepair`, `changelog.TestALoadCanHaveOvertakenItsOwnCommitsUntilTheNextApplies`.
