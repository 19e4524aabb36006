# Splitting the store, and where old formats live

**Problem.** `internal/store` had about 80 source files in one package. Any file could reach any other's private state, and a newcomer could not tell the files about Pebble from those about rows.

**Method.** A list of every use of every identifier, from the type checker, showed which files need which. The moves were then made by a script, so that they could be made again on a newer tree.
The set of tests is the same before and after. The pins of bytes passed unchanged, and those of types and calls came out the same but for two files' names.

| Package | What crosses its edge |
|---|---|
| `pebbledb` | Only the layout of keys, and the encoding of a sum |
| `internal/pack` | Paths and records in, bytes out |
| `layers` | Raw reads and writes, the list of apps, a repo's owner, and one growing row in `Writes` |
| `shardbackup` | Nearly every tag, and a plan from `layers` |
| `identitycache` | One tag |

**Options.** The layers could lie below the store, so that `View.Sums` stayed a method. But they need its apps, owners and pending writes, which would all have become interfaces with one implementation.
So they lie above it, and `View` and `Writes` export their raw reads and writes. The keys are in `store/internal/kv`, so no other package has anything to pass them.

**A trap.** Moving tests out of the package made the script export `LogItem.start`. CBOR sends exported fields, so that would have changed a call. It was seen in a list of the newly exported fields.

**Old formats.** One package of migrations was the aim, and was not reached. Only the reader of old states and two small types need no private state. The rest are methods of the leader, the consumers or a
reader's position, and run lazily beside live work, so they would have had to export most of those. They are now in files named `oldformat*.go`. What remains elsewhere is their calls,
stored fields, single conditions and comments, and the arithmetic of Tap's ids in `backup/restore.go`.

**Words.** "Doubt" is now a replica's, about its own disk, and two fields that only old rows have. A shard's stream of rows is a dump. "Export" still names a repo's CAR file, the directory's log and the Parquet command,
since each of those names is public.

**Drops stay in `engine`.** They are orders about a position in each shard's log, and not one value on which the shards converge, so `settings` has nothing to offer them.
