# Deleting a replica wrote hundreds of empty tables

**Found by** the drill's step `old`, where a node still had 40 replicas to catch up after 33 s, and the next fault then broke P4.

**How it showed.** At a fifth of the load, the node received nothing for 12 s and then nothing for 6 s, with "flushing is behind". Its 420 MB of snapshots took only the last 8 s.

**Cause.** The data store ends a table with each merged layer, by adding one to the first 11 bytes of the table's first key. A deletion of the shard's whole span has a shorter key, and was
cut at every value of its last byte: 255 tables, each with a sync, for each replica that was dropped or replaced. One that had been cut inside a layer's number took up to 255 for each byte.
So 39 replicas made 10,000 tables in the store's only flusher, which every snapshot and every stop waits for.

**Fix.** A table that starts outside any layer runs to the end of the shard's span. A single layer's deletion now starts inside that layer, so it still gets a table of its own.

On the same seed the node then caught up in 15 s, where it had taken 28. That was not run at the full load.
A stop waits for the same flush, so this may also be why some took 12 to 20 s (K24). In two stops of all five nodes since, the last took 3.2 and 6.6 s.

**Cost.** Layers that are flushed with such a deletion share a table, as a snapshot's do.

**Tests.** `store.TestDeletingAShardFlushesFewTables` got 255 tables. `TestDeletedLayersTakeNoOtherAlong` guards the old behaviour.
