# Which copy of a shard has the most

**Problem.** The higher Raft index won, whatever that copy lacked. In an idle mirror, a salvage that had lost up to 56 of 400 repos, and the apps' rows, displaced a whole backup.

| Option | |
|---|---|
| Prefer the copy that lacks less | A backup from a mirror's first minute would displace 625,000 repos for the sake of 18. |
| Fill the salvage's holes from the backup | The best result. But both must then lie in a store, and the apps' rows would still be lost. Not built. |
| **Take the latest, unless it is damaged and an earlier one has more** (kept) | It reads the two headers, and only if the latest is damaged. |

An earlier copy that lacks less has more in two cases. Either no repo has changed in between, which the size of the change log shows.
Or the later one has lost the apps' rows, the part that no host can give again, and has no more repos.

**Cost.** In the second case the changes in between are fetched again, and are lost for a host that has died since.
A salvage of several disks that passes over the latest warns of that, and its restore needs the exclusions.
