# `export --follow` ended if its store failed as it started

**Found by** an independent, model-run test (clients-7, public-9).

**How it showed.** A 503 or one 409 at the start ended the command.

**Cause.** `prepare` ran before the loop that tries again.

**Fix.** It runs inside. A store that is down, busy or full is tried again, and one that refuses the credentials or lacks the bucket still ends the command.

**Cost.** A mistyped endpoint now gives warnings, as a mistyped node does, and no exit.

**Tests.** `TestAStartOutlastsAStoreThatIsDownButNotOneThatRefuses`, `TestOnlyAStoreThatIsDownOrBusyMayComeRight`.
