# A cut Raft file lost an acknowledged write

**Found by** the list of known bugs (K16), and reproduced on the real program by the independent test of that list.

**How it showed.** A lone node was killed. A sealed file of its log lost its last write, a `hide`, and its summary. The node started, logged nothing, and served the account.

**Cause.** `raft/synced` gives the length of the last file only. An earlier file's length was in its summary, and a lost summary was made again from whatever the file still held.
Only a later record of the same group would have shown the gap.

**Fix.** Each file begins with a record that gives the length of the one before. A file without a summary, other than the last, is damaged unless that record confirms its length.
Calling every lost summary damage would have stopped a lone node that has lost nothing.

**Cost.** One more sync for each 32 MB. A file that format 2 sealed has no such record after it, so the loss of its summary counts as damage.

**Tests.** `raftlog.TestACutSegmentIsNoticedWithoutItsSummary`. `TestDamageIsToldFromATear` now takes a damaged file's summary too, half of the time.
