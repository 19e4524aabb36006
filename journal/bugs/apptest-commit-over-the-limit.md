# apptest turned a commit of 201 writes into a snapshot

**Found by** a review of the open leads.

**Cause.** The protocol allows 200 writes. The node refused the frame and fetched the repo, as it should, and `Account.Commit` waited only for the revision.

**Fix.** `Commit` puts its frame through the node's own proof first, and fails the test with the reason. That covers the limits of size too.

**Test.** `apptest.TestMistakesFailTheTestAndSayWhy`.
