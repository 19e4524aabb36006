# Which copy of a shard has the most

**Problem.** The higher Raft index won, whatever that copy lacked. In an idle mirror, a salvage that had lost up to 56 of 400 repos, and the apps' rows, displaced a whole backup.

| Option | |
|---|---|
| Prefer the copy that lacks less | A backup from a mirror's first minute would displace 625,000 repos for the sake of 18. |
| Fill the salvage's holes from the backup | Kept beside the last. We first thought that both must lie in a store. But the salvage can be passed through, with the backup's rows for its lost repos appended. The apps' rows are still lost. |
| Take an earlier one if the latest has lost the apps' rows, and has no more repos | Built first. An independent, model-run test broke it: for one bad block, it gave up 20 erasures, 20 hidings and 15 tracked accounts, with no warning. A count of repos says nothing of orders. |
| **Take the latest, unless it is damaged and no repo has changed since a sounder one** (kept) | The size of the change log shows that. The two headers are read only if the latest is damaged. |

**Left.** A repo that no readable row names is not filled in, since it may have been purged. Nothing is after a change of scope or collections. Nor is a repo that the log shows to have changed. If the log has lost that change, the repo is as in the backup until its host has been asked.
