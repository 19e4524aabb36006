# Anonymous downloads shut the admin out

**Found by** the independent test of the outlets. 400 slow anonymous `getRepo` held 769 of 1,024 MB. The admin's reads got 503, and feeds ended.

**Cause.** The node that makes an export may not be the one that was asked, so it opens a claim of its own. It always opened a known client's.

**Fix.** The request says whether a stranger asks, and the claim is then a stranger's.

**Cost.** None.

**Test.** `TestAStrangersExportLeavesHalfOfTheBudget`.
