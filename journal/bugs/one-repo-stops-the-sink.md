# One repo's double create stopped the PostgreSQL sink for good

**Found by** the reproduction of the known bugs. A signed commit over an illegal tree created a path that the repo had. The sink exited on a key violation at every start, and blamed the database.

**Cause.** The sink took an op's action for a fact about its table, and a key violation for a second writer. The mirror now refuses such commits, but logs already hold some.

**Fix.** The action only chooses the quick way. `COPY` runs under a savepoint, and after a key violation the same rows are upserted. Two siblings had the same trust: a create and a delete in one
batch cancelled out, which left an older row standing, and a purge deleted only the paths that it named. Now every delete is run, and a purge deletes all the repo's rows.
A second writer is [noticed otherwise](two-sinks-share-the-tables.md).

What else a repo controls was checked by reading. A key is at most 261 + 317 + 512 bytes, within a B-tree's 2,704, since only DIDs that resolve have records. A record is at most 1 MB and 32 deep, with valid UTF-8
and integers of 53 bits, which `jsonb` takes. NULs are replaced in records, handles, hosts and statuses. Tap passes a second create on as it is, and needs no deletes with a purge. Its npm client parsed all of 15,000 random odd records, paths and handles that the mirror accepts.

**A lead that was no bug,** by reading: that a hidden repo's row keeps an old `rev`. The sink writes each change's revision, that of a `status` too. A hidden account's commits wait, so the row names the revision of the records that it holds.

**Cost.** Two more round trips for each batch with creates. A batch with a double create is written twice, and PostgreSQL logs the violation.

**Test.** `TestOpsThatMisstateWhatIsHeldLeaveTheRowsRight`.
