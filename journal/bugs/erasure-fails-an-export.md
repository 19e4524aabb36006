# Erasing a large repo while it was being exported failed the export

**Found by** reading, in the independent test of the clients. A package test confirmed it; it was not shown on the programs.

**Cause.** Half a minute after the order, the repo's records leave the log. If the export was in the middle of that repo then, the rest could not be read. Its first rows were in Parquet files
by then, so going on would have published a part of an erased person's repo. Damage to the copy did the same.

**Fix** (`internal/export/receive.go`, `internal/feed/shardfeed.go`). The command keeps a large repo's parts in a file until the last has come. The node withdraws a repo that it cannot finish,
and goes on as if its turn had come after the erasure.

**Cost.** Repos of more than one page are written to the command's disk once more, up to eight at a time. The time for that was not measured. The export's protocol is version 3, so the command must be as new as the node.

**Test.** `TestAnExportOutlastsTheErasureOfTheRepoThatItIsReading`. It used to stop at the node's reader, and now also checks what the command keeps.
