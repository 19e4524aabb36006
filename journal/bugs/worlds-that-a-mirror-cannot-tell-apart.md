# Wrong answers whose evidence is that of a right one (K164, K165, K169, ledger-1)

**Found by** the list of known bugs, and an independent, model-run test of the core. In each, a second world gives the mirror the same replies, and there the promises demand the opposite. Each test is expected to fail.

## K164: a thief's records are served while the owner's host is down

The log shows key A, then B, then A or C, with nothing nullified. The copy has key B, and the host does not answer. An owner who changed keys twice, and whose host is down, leaves the same log and the same copy.
Hiding every such copy would hide each idle account that changes its key while its host is away, for good if the host is dead. Hiding only after a return to an earlier key misses any owner who takes a new one, as one should after a theft.
The owner has two ways to say that it was a theft, a nullification and the host's export, and the mirror heeds both.

Test: `actor.TestAThiefsCommitIsHiddenWhileTheOwnersHostIsDown`.

## K165: a key that is retired with no event signs forgeries

Until the next lookup, the forgery is a true commit in every byte. Only a lookup after each commit's arrival would tell. With the export down that is 15,000 a second, against a budget of 300.
For a `did:web` it could be afforded, but every commit would then wait on a third party's site, and stop with it, and a cache would still give the old document. A shorter bound than 15 minutes only trades forgeries for such stops (K132).

Test: `actor.TestAKeyThatADIDWebRetiresInSilenceSignsNothing`.

## K169: a dead DID returns while the export is down

A lookup has shown a tombstone, those from five minutes later lack it, and the host still serves the account. Either a replica is that stale, or the tombstone was struck out.

**Tried:** no tombstone is taken back while the export has failed. A living account then stays deleted for as long as the outage lasts.
That failed all six settings of `TestWithTheExportDownEveryAccountEndsRightWithinTenMinutes` and four of `TestALivingAccountIsNeverPurgedAndEveryFateShowsWithinTenMinutes`, so it was not kept.
It swaps one wrong answer for another. The present one needs a lag beyond the five minutes on which every purge rests, serves only what the host serves too, and ends with the export's return.

Test: `actor.TestADeadDIDStaysDeadWhileLookupsGoBackAndTheExportIsDown`.

## ledger-1: an idle account stays suspended at a relay that only streams

The relay has told of a takedown, a gap has followed, and the host calls the account active. Either the lifting fell in the gap, or the takedown is the relay's own and stands (K112).
Such a relay answers nothing, and an idle account gives it nothing to carry. Showing the account would let any host end a relay's takedown at the next gap. The account's next commit or event ends the hiding, and so does dropping the relay.

Test: a story of `virtual.TestOpenBugsOfSync`.
