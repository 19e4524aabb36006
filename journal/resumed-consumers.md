# A resumed consumer gets every repo again

**Problem.** After a restore, a resumed consumer lacked what it had deleted in the lost time. Two patches covered parts of that: a review of hidden accounts, and 72 hours
in which a return was sent whole. The test of the rest failed without its trigger too, since its model forgot all records at the resume.

| Option | Verdict |
|---|---|
| Send whole repos in the review | All at one position, so no live change comes for as long as a whole history takes. Not built. |
| Go back to load 0, as a recovery does | Changes are skipped until a repo's turn, and a snapshot has no deletes. Not built. |
| **Go back to load 0, and keep sending the changes of the repos that it had** (kept) | One notice, no new field in a cursor, and both patches go. |

A resume now costs a whole history. A repo that is hidden or damaged at its second turn gets the existing mark for one that may have been sent.

## Tap is no longer resumed after a restore

Its app kept records that came and went in the lost time (K104), and ids could repeat after early releases' restores (K182). The mirror cannot name what it has lost, and Tap's protocol cannot replace a repo, so only a new start is exact.
`resume` now refuses `tap` after a restore or a recovery. The price is that one recovered shard costs the app a whole backfill. One that an earlier release resumed goes on as it was.
Other consumers can still be resumed, with the same risk, since they have `replace=true` as an exact way out.
