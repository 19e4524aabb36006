# A thief's commit was served until the owner's next

**Found by** reading the limits in `docs/internals/identities.md` as bugs.

**Cause.** After a recovery the host is at an earlier revision, and the mirror's never falls. It went on serving its copy, as behind.

**Fix** (`internal/actor/disavowed.go`). The account is hidden as `desynchronized` once the host's earlier export has the DID's key and the held commit lacks it. A later revision ends that.

**Wrong guess.** Hiding seemed to hit every account whose host was restored from a backup. But there the DID's key still verifies the held commit.

**Cost.** An account that moves to a new host and key at an earlier revision is hidden until its revision passes the held one. Format 3 has three more fields.

**The first fix left a window.** The copy was shown again at the owner's next commit, and served until a fetch succeeded. Now the fetch is made while the account is hidden, and its write shows it (`Outdone`).
Meanwhile the account counts as active for hosts and relays, so their hiding still calls the fetch off and no listing does. The difference comes before the `Status`, so no consumer shows the thief's records again either. Tap and Jetstream [get the status first](records-before-the-return.md).
A purge would also have done, but it cannot be undone, and a former host that is wrongly believed could cause one.

**The owner's earlier records cannot be served.** Two promises contradict here. One says that the mirror matches the host within ten minutes. The other says that a repo's changes come in revision order, with none repeated.
The thief's commit was valid when it applied, and every consumer has its revision, so to match the host is to deliver a lower one, perhaps for the second time. The ways round are no better:

| Option | What it breaks |
|---|---|
| Serve the owner's records under the thief's revision | Nobody signed that pair, so the repo would sit at no verified revision. |
| Purge, and load again | The revision still falls, and the apps lose their private keys of a living account. |
| Go on serving the thief's | It is a wrong answer. |

Hiding is the only state that is late and not wrong. `TestAThiefsCommitIsUndoneBeforeTheOwnersNext` asks for the host's revision from a rig that checks at every step that none falls, so no program passes it.
An app that keeps hidden accounts keeps the thief's records until the owner's next commit.

**Its test found** that an owner's commit within five minutes of the recovery did not end the hiding, for up to 280 s. It had waited for a lookup, after which nothing asked the host. Now a lookup does, if a commit waits.

**Tests.** `actor.TestAThiefsCommitIsWithheldUntilTheOwnersNext` and its neighbours, and `virtual.TestStories`: "a thief commits, and the owner takes the DID back".
`TestAThiefsCommitIsNotServedWhileTheOwnersNextIsFetched` guards the window. `TestAThiefsCommitIsUndoneBeforeTheOwnersNext` is expected to fail.
