# Where the protocol keeps room to grow

The roadmap for 2027 names floats, `#cursor` messages and ML-DSA keys. Each broke something (network-4 to 6), so we read the specifications of the repository, the data model, event streams, sync and labels for every other such place, and a summary of the rest.
The rule: what we do not know may cost a feature, but no progress, no content and no false alarm.

| Place | Before | Now | Test |
|---|---|---|---|
| Floats | No JSON | A number with a point or an exponent. NaN and the infinities stay bytes. | `atp.TestAFloatKeepsItsBitsAndStaysAFloat` |
| Links and blobs with new hashes or codecs; new fields of a blob | No JSON | JSON | `atp.TestLinksAndBlobsOfNewKindsHaveJSON` |
| New `$` fields | Passed on | | `atp.TestAnUnknownReservedFieldIsAnOrdinaryOne` |
| A record's CID with another codec | Kept | | `shard.TestRecordsOfCodecZeroAreKeptAsSigned` |
| A record's CID with another 32-byte hash | Froze the repo | [Refused](refused-records.md) | `verify.TestOnlyTheRecordIsRefused` |
| A record's CID of another length or version | Froze the repo | [Refused](finds/growth-protocol.md#cids-of-any-length) | `engine.TestARecordWithAnyKindOfCIDFreezesNothing` |
| New fields of a tree node, for which no room is kept | Froze the repo | Still does, and says why | `verify.TestATreeNodeOfANewFormIsNamedAsSuch` |
| Optional fields of a commit | Froze the repo | Verified and kept, up to 4 KiB | `verify.TestACommitMayGainOptionalFieldsUnderItsSignature` |
| A new repo version | "Not a version 3 commit" | Stays behind, and names the version | `verify.TestAnotherRepoVersionIsNamed` |
| Paths with more segments or characters | Kept for the root, and not shown | | `verify.TestAnExportMayCarryBlobsAndPathsOfNewForms` |
| Blobs inside an export | Froze the repo from 1 MiB | Passed over | The same |
| More roots, header fields, and blocks with other CIDs in an export | Such a block froze the repo | Passed over | `verify.TestAnExportMayGainRootsFieldsAndBlocksOfOtherKinds` |
| New fields of a header, a message or an op; deprecated ones removed | Ignored | | `verify.TestACommitIsProvenWhateverItsMessageGainsOrLoses` |
| New actions of an op | A fetch for each commit | Read from its CIDs, which the inversion proves | The same |
| New message types and `op` values | Became the cursor; on a host's stream, swept the host | Never a cursor, never a loss | `firehose.TestAMessageThatIsNotReplayedIsNoLoss` |
| Seqs that are times | No loss | | `firehose.TestASeqThatIsATimeIsNoLoss` |
| New names of infos and errors; new account statuses | Ignored; a reconnection; `active` decides | | `verify.TestUnknownMessagesAndNamesAreReadAsSuch` |
| New kinds of key; longer signatures | "Bad signature", and useless fetches | Stored, named, alerted, not fetched | `engine.TestAnAccountWithAnUnsupportedKeyIsNotFetchedUntilItHasAnother`, `verify.TestASignatureMayHaveAnyLength` |
| New DID methods | Do not resolve, with no request | | `identity.TestWhereADIDIsLookedUp` |
| More keys, services and fields of a DID | Ignored | | `identity.TestOtherKeysServicesAndFieldsOfADIDChangeNothing` |
| New types of PLC operation | The earlier key is no longer trusted | | `identity.TestOperations` |
| New types of line in the directory's export | Stopped it, or erased the DID's key | Keep their place | `identity.TestAnExportLineOfAnUnknownTypeOnlyKeepsItsPlace` |
| A labeler's new message types, label fields and versions | Ignored, ignored, refused | A numbered one no longer hides the history's end | `labels.TestUnknownMessagesHoldUpNoLabel` |

A tree must be reproducible from its contents, so the specification fixes a node's fields, and a change to them takes a new repo version.

## Floats and Tap's client

`@atproto/tap` refuses a fraction, and never acks what it cannot parse. Giving floats would block that repo for good, and not giving them loses content for every other client.

| Option | Why not |
|---|---|
| A flag | Either default is wrong for someone, silently. |
| Floats as strings | It changes the record. |
| Only drop the JSON after two timeouts | Built first, and it unblocks the repo. But the real client showed what else it does: with no error handler, as in our own example, it throws, so any stranger's float would end the app's process. |

So such an event has both `record` and `record_cbor`. The client is recognized by its handshake, which has Node's `ws` extension and no `User-Agent`, and by its ping before anything else. It gets only the bytes; any `User-Agent` overrules that.
The two timeouts remain for a client that is not recognized. A webhook shows nothing of its parser, so it gets the bytes alone [only after failures](finds/growth-protocol.md#floats-for-a-webhook). The costs: a later `@atproto/tap` that reads floats must send a `User-Agent` until we drop the rule, and a handler that fails for two minutes gets only the bytes.

## Unknown messages

The first idea was to drop them at the connection. But if a new type of *event* is numbered like the others, a hundred of them in a replay look like a jump. So their seqs may bridge a step, by the same limits as any frame's, and a leap by a `#cursor` bridges nothing.
They do not count as signs of life either: a heartbeat would hide a missing echo, and keep a replay from ever running dry.

## Keys

A key of another kind is stored as its multicodec and its multikey's text, of up to 8 KiB. Raw bytes would be a quarter smaller, but base58 takes quadratic time to write, and the text is what readers are given.
Its commits are dropped, since a lookup for each could not help, and leave a hint, so that one fetch follows a change of key. In place of each fetch the DID is looked up, on the same backoff, because nothing announces a `did:web`'s change. A DID with no key at all is treated alike.
Before the raise such a key is stored as none: an older leader would not keep the count behind the alert. The count is derived from the states, so hiding, erasure and recovery need nothing more.
