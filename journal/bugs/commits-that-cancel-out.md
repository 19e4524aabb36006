# Lost commits that cancel out are not noticed on a host without `since`

**Found by** the list of known bugs. It is open, and no fix is possible.

**Why.** Take two histories. In one a post is made and deleted, and the stream loses both commits. In the other neither happens. The next commit is then the same,
byte for byte: a signed commit does not name the one before it, `prevData` is the same tree, and `since` is null or false. Listings and exports show only the present state.
A host keeps no old commits, so even a mirror that knew of the loss could not get them. The records are right in both histories. Only the two changes are missing from the feed.

**Test.** `actor.TestLostCommitsThatCancelOutAreNoticedOnAHostWithoutSince` is expected to fail.
