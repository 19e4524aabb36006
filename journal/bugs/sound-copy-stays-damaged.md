# A second of read errors left sound repos refused for good

**Found by** the third independent test of the operator's tools.

**How it showed.** A lone node's blob files gave `EIO` for a second while some repos had a gap. Six of eight stayed `damaged` after the disk had recovered, and only the lossy `resync` helped.

**Cause.** A repair goes back from the host's export by undoing the commits that wait, and a gap leaves no way back. Nothing read the marked copy again.

**Fix.** A repair that is stuck first checks the held copy against its root. If that passes, the mark is lifted and the gap is fetched as usual. This also comes before a `resync` gives up any record.

**Cost.** One read of the copy for each stuck repair. It needs the host to be up, since it runs after the fetch.

**The first fix lost records from backups,** as its test showed. It kept the copy under its id. A backup made during the errors had that copy with holes, and later backups of changes took it for saved.
One restored repo listed 3,052 of 5,102 records with no error. The copy is now written anew, as after any other repair.

**Test.** `engine.TestARepoWithAGapMendsOnceItsDiskCanBeReadAgain`.
