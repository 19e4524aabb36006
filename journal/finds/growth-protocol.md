# Refused records, floats, unknown messages and keys, tested from outside

The program ran against a made-up directory, relay and host on loopback, with a feed consumer that checks each op against what it holds.

## What held

| Tried | Result |
|---|---|
| One record of 200 MB, one of 3 GB, and 2,000 of 1 MiB and 8 bytes | The node's peak memory went from 78 MB to 82, 90 and 98 MB. Each was downloaded once, also across a later repair. |
| A record refused by load, commit, small and large repair and seeding; replaced by a sound and by a refused one; deleted | The feed, Tap, the backlinks and both counts stayed exact. Both Jetstream protocols say `refused`. |
| The same through hiding, a resync, narrowing and widening the collections, erasure, a backup and a salvage | The same |
| Floats of 16, 32 and 64 bits, -0, 1.0, 1e300, 5e-324 | JSON in reads, the feed, Tap and both Jetstream protocols. NaN and infinities come as bytes. |
| 330,000 floats in one record, which is 8.6 MB of JSON | Delivered. Forty of those to four consumers at once took 615 MB at the peak. |
| CBOR that is cut, empty, indefinite or 900,000 levels deep | Kept as bytes |
| ML-DSA-44, ML-DSA-87 and Ed25519 at the first load, on `did:web` and later; signatures of 4,627 bytes; a restart; and back | No fetch meanwhile, and one afterwards |
| Data of 886c3343 with a frozen repo and two such keys | Before the raise each waits. After it the repo goes on, and the alert is raised. |

## Bugs, all fixed

| Bug | Cause | Test |
|---|---|---|
| One record with a CID of SHA-512, a two-byte codec, version 0 or inline content froze its repo. | A CID was 36 bytes everywhere. | `engine.TestARecordWithAnyKindOfCIDFreezesNothing` |
| A webhook never got a float as JSON. | It was spared what one library throws on. | `tap.TestAWebhookGetsFloatsUnlessItFailsOnThemAlone` |
| Nor did any client on Node's `ws`. | Its handshake is that of `@atproto/tap`. That client's first ping now tells them apart. | `tap.TestOnlyAClientThatPingsFirstIsTakenForTheNPMClient` |
| Labels answered 503 for five minutes if a labeler's last numbered message was of an unknown type. | The labeler admitted to numbers that the reader never reached. | `labels.TestUnknownMessagesHoldUpNoLabel` |
| `KeysUnsupported` ended when such an account was deactivated and came back, although the key alone kept it hidden. | Only active repos were counted. | `actor.TestARepoThatOnlyItsKeyKeepsHiddenIsUncheckable` |

## CIDs of any length

The specification tells readers to keep a tree's links to records exactly, whatever their kind. The tree is rebuilt from the stored paths and CIDs, so the true bytes must be stored.

| Option | Why not |
|---|---|
| A CID of variable length everywhere | Every record would pay for an allocation, and apps compare CIDs as arrays. |
| A table in the process, from a hash to the bytes | Strangers could fill it, and other nodes lack it. |
| The bytes in place of the record's content | Apps would see content, and a partial mirror drops it. |

So such a record is refused, its `CID` is a hash of the true one, and `OddCID` travels beside it. To forget that on the way to the store or the tree gives a wrong root, which is noticed.
It is a refused record in every other way, so hiding, erasure, backups and the wait for version 7 needed nothing new. Go apps see only the hash; every outlet gives the true text.

## Floats for a webhook

The example of `@atproto/tap` answers 500 to an event with a float. To drop the JSON for good after some failures would cost a sound app its content after any outage, and to alternate would do so half of the time.
So from the third failure on, the bytes alone are posted straight after the whole event has failed. An app that was down then loses the JSON only if it comes back between the two, or had been hanging.

## The cost of summing at verification (K106)

`BenchmarkExport` on a busy machine, the least of eight runs: 1,300 records took 1.09 ms at 886c3343 and 1.47 ms now, and 40,000 took 64 and 71 ms. That includes all this round's changes to the walk.
A profile gives the CRC 16% of the smaller case, or 190 ns a record, mostly as the overhead of three calls on short blocks. Proving a commit is unchanged, at 25 µs. The second hash of a commit's records was not measured.
