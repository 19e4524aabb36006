# An export from another node held 4 MB outside the budget

**Found by** the independent test of the outlets. 800 slow downloads at a node without the shard kept 3,461 MB alive, with 341 MB charged.

**Cause.** gRPC takes a stream's whole window of 4 MiB from the other node, whether or not anyone reads it.

**Fix.** The asking node reserves the window before it asks, and gives it back if the export turns out to be local. Afterwards would be too late, since the window fills at once.
A smaller window is set for a whole connection, and would slow rebuilds and backups over a long link.

**Cost.** With a budget of 1 GiB, strangers can have about 110 such downloads at a time, and others 170.

**Test.** `TestAnExportFromAnotherNodeIsChargedForWhatArrivesUnread`.
