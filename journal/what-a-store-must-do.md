# What a store must do

Backups assumed one writer, sorted and current listings, and deletes that delete. Nine bugs came from that: outside-2, 3, 7 and 8, and restore-4, 9, 16, 17 and 20.

Now a store must only give back an object that it has confirmed, and list it within 30 s.

## Writers

- **Conditional writes** would give a lock. They were rejected without a trial: a store that does not know `If-None-Match` ignores it, so the lock would fail in silence.
- **Write, wait until your own object is listed, and then look** needs nothing of the store but that listings show objects in the order of their arrival. Exports and salvages use it. Two exports may refuse each other, and a salvage may write several manifests.
- Dating a salvage's parts in the future would have protected them from older versions' sweeps too. But the dates of erasures rest on those IDs.

`virtual.TestUnreliableStoreSeeds` runs backups, salvages, orders and the schedule together, on a store that drops writes, loses replies, and lands or repeats writes up to 20 s late.

## Checksums

Other stores than Amazon's get `Content-MD5`, which is the only sum that all are documented to check. `BenchmarkPut`, one upload at a time over HTTPS on loopback, in turn, on a busy machine:

| Size | Before | After |
|---|---|---|
| 1 KiB | 0.48, 0.50, 0.48 ms | 0.50, 0.49, 0.47 ms |
| 8 MiB | 811, 771, 806 MB/s | 258, 252, 285 MB/s |

A node has up to twelve pieces on their way, so the cost is about 2.5 s of CPU for each GB, more than a limit on speed.

## Not done

The requests were made to fit what is known of Google's store, R2 and B2, but were neither run there nor read line by line against their documents.
