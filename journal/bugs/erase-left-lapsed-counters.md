# `erase` left the keys of lapsed counters on the disk (counts-4)

**Found by** an independent, model-run test, on a node that had heard no date, or whose clock was five minutes slow.

**Cause.** A purge takes back no addition that has lapsed, and leaves the row to the merges. Those go by a date that has surely come, which was zero or earlier.

| Option | |
|---|---|
| Write the opposite addition anyway | It puts the word back wherever the row has gone. |
| Let merges go by the machine's date | A fast clock would drop rows that still count. |
| Have the erasure wait for the date before it merges | This was the first guess. An ordinary merge can use up the purge's mark meanwhile, and nothing is then merged again. |
| **Look for the rows after the merges** (kept) | The erasure waits for the date only if it finds some, and has just those layers and runs written anew. |

**Cost.** One more reading of the expiring counters' rows for each wipe. While no server has given the date, any such row makes an erasure wait, and the command says so.

**Test.** `layers.TestAnErasureOutlastsMergesThatKeptALapsedRow`.
