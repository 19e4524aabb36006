# One slow download held up every erasure on its node

**Found by** the independent test of the outlets. With one anonymous `getRepo` at 10 KB/s, `erase` had not ended after 150 s. At the slowest rate allowed, a large repo would hold it for weeks.

**Cause.** An export kept a snapshot of the whole store while it waited for its client, and a wipe waits for all older snapshots.

**Fix** (`internal/query/export.go`). A wipe that has waited 5 s recalls the exports' views. An export writes through a pipe, so it can let go even while its client takes nothing. One revision always gives the same bytes:
the export begins again in a new view, and skips what was sent. If the repo has a new revision, or is no longer served, the download is broken off. So an erased person's own download ends too.

Breaking off every download was simpler, but would make a large repo hard to fetch from a mirror with frequent erasures. Spooling to a file would let strangers fill the disk, and put records where no wipe looks.

**That fix was not enough,** as the second independent test of the clients showed. The new view opened the old files again before the pass had replaced them, and the wipe then waited for their deletion.
The first tests had their records in memory. The views are now recalled in that wait too, after 5 s and then ever more rarely.

**Cost.** One more copy of each byte. A recalled export is computed again up to where it was, and a slow download of a busy repo must be asked for again.

**Tests.** `TestASlowDownloadOutlastsAnErasureAndDoesNotHoldItUp`, `TestADownloadThatAnErasureEndsNeverLooksWhole`, `TestADownloadThatReadsTheStoresFilesHoldsNoErasureUp`.
