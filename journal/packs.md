# Packs keep base32 text as bits

**Problem.** In a backfill profile, zstd's match search was the largest single cost: 1.8 µs of each record,
more than hashing and walking the tree together. Packs also came to 81 bytes a record, and the aim was 80.

A like is 213 bytes, of which 72 are the random characters of a CID and a DID. The search finds nothing in
them, and the entropy coder, with one table for the whole pack, spends more than five bits on each.
Earlier measurements had said that binary CIDs save 1%, so this was first written off. They had not looked at time.

`go test ./internal/store -run xx -bench Packs`, 200 simulated repos, one core of an 8-core virtual machine,
three alternating runs:

| Format | Bytes a record | Write, ns a record | Read, ns a record |
|---|---|---|---|
| zstd, fastest level, shared encoders | 81.0 | 1,248 / 1,278 / 1,915 | 325 / 287 / 275 |
| Text lifted out, an encoder for each packer (kept) | 77.6 | 1,027 / 999 / 798 | 366 / 369 / 318 |
| The same at zstd's default level (one run) | 77.4 | 1,304 | 362 |

The two changes were measured together. Reads pay about 15% to put the text back; a record is written once
and read in 4% of commits. The first row's format is in the commit tagged `baseline`.

CIDs are not stored at all. Hashing a record again costs less than reading 32 more bytes would, and it
makes every read a check.

## The LSM's settings mattered less than expected

With value separation a flush leaves only about 10 MB of tables, so it seemed that merging these into a
512 MB base level must dominate, and that larger memtables or a deeper level 0 would help. One run each,
loading 30M records with Larkfeed on one 8-core machine that also ran the simulator:

| Memtable, level 0 threshold | Records/s | CPU, µs a record | Peak memory |
|---|---|---|---|
| 64 MB, 4 | 389,000 | 13.6 | 2.2 GB |
| 128 MB, 16 | 347,000 | 14.4 | 2.3 GB |
| 256 MB, 16 | 381,000 | 13.5 | 2.6 GB |
| 128 MB, 16, level 0 uncompressed | 378,000 | 13.5 | 2.4 GB |
| 64 MB, 24; and 128 MB, 16 with a 64 MB base | still running when the others had ended | | |

The differences are within the noise between machines, so the small memtable stayed, for memory's sake, with
a threshold of 8. The default block cache went from 1 GB to 128 MB for the same reason: a 2 GB repo passing
through filled it, and broke the limit of 1 GB of growth by itself.

## Lifting without searching

Searching each record for the two markers, and packing the text, was 9.3% of a backfill. Likes, reposts and follows mostly have the length of the record before, so the lifter first
tries the last record's offsets. With an unrolled loop for the bits it is 3.2%, and packs are still 77.6 bytes a record.

zstd is now the largest cost, at a fifth. Its 256 KB table goes cold when a goroutine yields and resumes on another core, and with no yielding its search took about a quarter less in one run.
The yielding protects live lag, so it stays.

## Small packs

That cold table is all the cost of a small repo's pack: 34 µs for 7 records and 63 for 14, about as much as the signature. Packs of up to 4 KB now use S2, whose table follows its input, and they left the profile's first fifty rows.
S2 has no entropy coder. A node's directory, Raft log included, grew from about 525 to 585 bytes a record in a load of nothing but such repos. By arithmetic that is at most 16 GB for 40M repos.
