# One record is refused, and not its repo

**The problem.** A block over 1 MiB failed its whole export. A repo that gained such a record stayed at its last revision for good, so its deleted posts stayed served, and it was fetched 11 times in 10 minutes (network-3).
Malformed and very deep records never had this fault: they are opaque bytes until someone asks for JSON.

**What was chosen.** A refused record is *an empty record under its true CID*. The tree needs only the CID, so the root, the scrub and every difference work unchanged.
`Record.StandsFor` is the one test, and costs a length check, since only an empty record is hashed. The same stand-in serves a record whose CID names another 32-byte hash.

| Option | Why not |
|---|---|
| Raise the limit | Any limit has a record above it, and each layer (Raft entries, packs, feed messages, Tap's window) is sized by it. |
| Use the partial mirror's form, a CID with a nil record | Nil means "not fetched yet" to readers, and "none" to apps, which test `op.Record != nil`. Reads would answer 503 for ever, and a repair would take it for a misread row. |
| Hide the path from apps and consumers | Every update between a sound and a refused record would have to be rewritten as a create or a delete, in commits, differences, purges, replays and the log's undoing. Nobody would see that anything was refused. |
| A flag in `Entry` and `Op` | It must be copied at some forty places, and each omission is silent. |
| Skip the block without hashing it | A host could then censor any record, by sending a megabyte under its CID. `TestAHostCannotHaveASoundRecordRefused`. |
| Serve `getRepo` with a hole | It would look like a torn export, which clients retry at once. It answers 400 `RepoIncomplete`, and a mirror that is seeding turns to the host. |

The reader hashes such a block through its 32 KB buffer: 200 MB allocate under 1 MB (`TestALargeBlockTakesNoMemory`). Its bytes count towards the export's 8 GiB, and towards the cost by which retries are spaced.
A repo with a refused record is always repaired with `since`, and borrows the stand-in from its own copy, so the large block is not downloaded again.

| What does this do to it? | |
|---|---|
| Hiding, erasure, a purge | Nothing new: it is a record, and goes with its copy. |
| A backup, a recovery, a rebuild | It is a row or a part of a pack. The header's sum goes back with the states, and a salvage counts it anew. |
| A partial mirror | In a collection that is not kept it is a CID like any other, and is not counted. |
| An upgrade | 886c3343 would read its mark as a codec, and report damage. So until the raise to 7 the repo waits, as it did before, and says why. It goes on within four minutes of the raise. |

**A wrong guess.** The change log already carried a CID without a record, so it seemed to need no change. But that also means "the consumer asked for no records", and the deletes that a first load covers have no old record either.
A stand-in is now written as a record of length zero, which older readers decode as it is.

**Not done.** A frame over 5 MiB is still unreadable, so its commit comes by a sweep. Nothing lists the repos that have refused records; the status has their sum, and each repo its own count.

## Summing at verification (K106)

A stored record's checksum was made when it was written, which for a load can be minutes after it was hashed, and for a commit is after the apps have had the same bytes.
The spool now keeps a CRC-32C from the moment of hashing, and tests it when the block is handed out. That replaces the second SHA-256 of blocks on disk. A commit's records are hashed again after the apps, so an app that writes to them stalls its repo with a message, and stores nothing false.
[The packer and stale rows](bugs/wrong-record-under-a-sound-checksum.md#in-the-packer) came later.
