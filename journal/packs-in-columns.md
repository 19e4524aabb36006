# Packs in columns

**Problem.** Packs are most of what a mirror keeps, and zstd was the largest single cost of a load ([packs.md](packs.md)). A like is 213 bytes, of which all but a CID, a DID, a TID and a date are those of the like before. zstd found that out again for each record.

A pack now keeps each *shape* once: the record with holes for those four kinds of text. A DID that comes again is a number, and times are distances from the record's key.

`go test ./internal/store -run - -bench 'Packs$' -cpu 1`, 200 simulated repos, two runs on a busy machine:

| Layout | Bytes a record | Write, ns a record | Read all, ns a record | Read one, µs |
|---|---|---|---|---|
| Rows | 101.3 | 1,393; 1,322 | 364; 375 | 26.6; 23.3 |
| Columns | 83.9 | 782; 929 | 446; 413 | 15.9; 17.6 |

## Choices

- **No lexicon and no CBOR.** Holes are found by the bytes before them, and count only if their value gives the same text back. So a leap second, the 30th of February or a CID with stray bits stays text, and any record at all comes back.
- **One candidate shape,** the latest of the record's length. The trial that this follows searched all of a pack's shapes, which is quadratic in tiny records that all differ.
- **Shapes are not copied.** Writer and reader both point into the text column. The reader passes over a record by reading only its varints.
- **A hole can repeat** the record's last of its kind, since a reply's parent is often its root. The trial spent a byte on every CID for that.
- **Nothing is rewritten.** Packs in rows stay until a fold or a fetch replaces them, so an upgraded mirror shrinks slowly, and that reader stays.

These were not measured one by one. The TID `2222222222222` is a trap: it is zero, which `Rev` prints as nothing. It stays text.
