# A reader of an app's log never learnt that an account had gone

**Found by** the independent test of the outlets' fixes. [The filter on `Reader.Log`](log-returns-erased-items.md) had caused it.

**How it showed.** An `ActiveOnly` app logged each record that it added or removed, and a reader kept state from that log. It kept a taken-down account's posts, and counted them twice after the account's return.

**Cause.** The items of a `Withdraw` or a `Purge` belong to an account that is hidden by then, so the filter dropped them, with no sign.

**Options.** Serving those items would end it, but a delete carries the old record, and an app may log its text. That breaks the promise for `hide` and `erase`.
An item without data would break readers that decode each one. A page that returns at once with no items would make readers spin that go on only from an item's `End`.

**Fix.** The page names the accounts in `Omitted`, when an item comes or the wait ends. The row that asks for a purged repo's items to be erased now holds its DID, so it can be named until they are. After that the page has `""`.

**That was not enough,** as its own test showed. A reader that had forgotten an account, and read on after its return, got the withdrawal too and ended at zero.
A withdrawal's items now carry a flag and are always omitted, and a page that has an account's items ends before its withdrawal. A reader also waits at an account whose withdrawal is still due, since a quick return calls it off.

**Cost.** A reader that keeps state must use the new field. A withdrawal's items take four bytes more. The wait was a bug of its own, and [is gone](log-stalls-or-loses-a-parked-account.md).

**Test.** `engine.TestAnAppsLogNamesWhomItLeavesOut`, `engine.TestAReaderOfAnAppsLogEndsExactWhereverAnAccountsReturnFindsIt`, `store.TestAPurgedReposItemsAreLeftOutUnderItsName`.
