# A thief's commit was served until the owner's next

**Found by** reading the limits in `docs/identities.md` as bugs.

**Cause.** After a recovery the host is at an earlier revision, and the mirror's never falls. It went on serving its copy, as behind.

**Fix** (`internal/actor/disavowed.go`). The account is hidden as `desynchronized` once the host's earlier export has the DID's key and the held commit lacks it. A later revision ends that.

**Wrong guess.** Hiding seemed to hit every account whose host was restored from a backup. But there the DID's key still verifies the held commit.

**Cost.** An account that moves to a new host and key at an earlier revision is hidden until its revision passes the held one. Format 3 has two more fields.

**What is left.** The owner's records are not served meanwhile, and an app that keeps hidden accounts keeps the thief's. The copy is also served from the owner's next commit until the fetch that follows succeeds,
since no change applies to a hidden account. A purge would mend the last two. It cannot be undone, though, and a former host that is wrongly believed could cause one.

**Its test found** that an owner's commit within five minutes of the recovery did not end the hiding, for up to 280 s. It had waited for a lookup, after which nothing asked the host. Now a lookup does, if a commit waits.

**Tests.** `actor.TestAThiefsCommitIsWithheldUntilTheOwnersNext` and its neighbours, and `virtual.TestStories`: "a thief commits, and the owner takes the DID back".
`TestAThiefsCommitIsUndoneBeforeTheOwnersNext` and `TestAThiefsCommitIsNotServedWhileTheOwnersNextIsFetched` are expected to fail.
