# `Reader.Log` returned the items of erased and hidden accounts

**Found by** the independent test of apps.

**How it showed.** For up to 10 s after an erasure, and for good after `hide`, the log gave the account's items. `Recent` left them out.

**Cause.** Only `Recent` asked for each item's owner.

**Fix.** Both use one filter. `Log` also passes a barrier first, since it could otherwise answer from a replica that had not yet applied the order.

**Cost.** One barrier for each call of `Log`. A reader that passes a hidden account's items does not get them if it returns; an `ActiveOnly` app writes them anew. The filter caused [another bug](log-omits-a-withdrawal-in-silence.md).

**Test.** `TestAnAppsLogLeavesOutWhomTheOperatorHasRuledOut` in `internal/engine`.
