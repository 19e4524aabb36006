# A refused start deleted the store

**Found by** the independent test of disks (a missing marker) and the review of replication (a flipped byte in the manifest).

**How it showed.** With the empty file `marker.manifest.*` missing, a start deleted every table and blob file, and then said that the store was empty.
With one byte of `MANIFEST-*` flipped, it deleted all files newer than that record, once 134 of 258 MB.

**Cause.** Pebble takes a directory without the marker for a new store, and any unreadable record for the torn end of a crash. Either way the
files that it no longer knows are obsolete. Our own check, that the store belongs to this node, came after `pebble.Open`.

**Fix.** `store.inspect` looks first, under Pebble's lock, and changes nothing. A directory with tables needs both markers and a manifest that is whole.

A torn end and a flipped last record look the same, and so do a short manifest and one that was cut at a record's end. So `data/synced` holds the
manifest's synced length, as `raft/synced` does for the log. Older formats have no such file, and rot in a manifest is most likely to
be met at the start that upgrades. For them a second rule applies: Pebble syncs each record before it writes the next, so a sound record after a bad one proves damage.

**Options that lost.**
- Open read-only and demand the owner's key, as the review proposed. That catches only damage before the first flush, and refuses for good a
  new node that crashed during that flush.
- Refuse any unreadable end. A power loss would then need an operator.
- Put deletions off until the start is accepted. Pebble may write a new manifest meanwhile, so the directory still changes.

**Cost.** One more sync for each flush and compaction, and a second, read-only open at the start. In a store of format 1 or 2, damage to the very last
record still passes for a torn end, at its first start only; the Raft log then replays what it has.

**Tests.** `store.TestAStoreWithoutAMarkerIsRefusedAndKept`, and `TestAStoreWithADamagedManifestIsRefusedAndKept`, which flips and cuts at every offset and
compares all files afterwards. `TestATornEndOfTheManifestIsNoDamage` guards the other side.
