# Jetstream's clients missed the deletes from before a repo's first load

**Found by** the list of known bugs (K103), and shown by an independent, model-run test of the clients and connectors. A client that came from another Jetstream kept those records.

**Cause.** A load brings only what exists, and the commits that it covers were dropped.

**Fix.** Such a commit's deletes are logged once its signature and proof hold, in an entry that no named consumer reads. After the load, a key that the copy has is left out. The entries are linked, so that a purge or an erasure takes their keys away. They need version 6.

**Not chosen.** Keeping the frames in the inbox until the load would hold days of them in a backfill.

**Cost.** A signature check for each such commit.

**Without a key** such a frame waits in the inbox, and asks for the lookup. The repo's later commits wait there too, and all leave it once the key has come. So the inbox does not hold them until the load.
`TestABusyRepoWithABrokenExportIsNotDownloadedForEachCommit` then counted 29 downloads for its 25. We blamed those frames, wrongly: its rig downloaded without a key, which a node never does, and the first key ends a backoff. It now looks the key up first.

**Tests.** `TestJetstreamHasTheDeletesFromBeforeALoad`, `TestDeletesFromBeforeALoadReachNoConsumerAndGoWithTheAccount`.
