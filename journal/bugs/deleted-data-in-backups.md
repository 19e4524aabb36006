# Where a deleted person's data can stay, and why

**Found by** the listing of known bugs. These parts have no fix.

- **An older backup holds it.** That file is outside the mirror, and a base must stay as it is for its checksum. A new whole backup lets the operator delete the chain.
- **A new backup holds the log entries that a consumer has not acked.** The purge's deletes name the records, and a consumer that is resumed after the restore must still get them.
  Leaving them out would break "every change exactly once" for each deleted account. `erase` is the order that makes that trade, and a backup after it holds nothing.
- **A wipe takes days at full size.** A value can lie in any table or blob file, so each has to be written anew. At 200 MB/s and a quarter of the time, that is two days for 5.5 TB.
  A key for each account would make it instant, but is another storage format, and would cost compression across accounts. No read returns the data meanwhile, and the report says "done" only afterwards.
