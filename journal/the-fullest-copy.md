# Which copy of a shard has the most

**Problem.** The higher Raft index won, whatever that copy lacked. In an idle mirror, a salvage that had lost up to 56 of 400 repos, and the apps' rows, displaced a whole backup.

| Option | |
|---|---|
| Prefer the copy that lacks less | A backup from a mirror's first minute would displace 625,000 repos for the sake of 18. |
| Fill the salvage's holes from the backup | Kept beside the last. We first thought that both must lie in a store. But the salvage can be passed through, with the backup's rows for its lost repos appended. The apps' rows are still lost. |
| Take an earlier one if the latest has lost the apps' rows, and has no more repos | Built first. An independent, model-run test broke it: for one bad block, it gave up 20 erasures, 20 hidings and 15 tracked accounts, with no warning. A count of repos says nothing of orders. |
| **Take the latest, unless it is damaged and no repo has changed since a sounder one** (kept) | The size of the change log shows that. The two headers are read only if the latest is damaged. |

**Left.** A repo that no readable row names is not filled in, since it may have been purged. Nothing is after a change of scope or collections. Nor is a repo that the log shows to have changed. If the log has lost that change, the repo is as in the backup until its host has been asked.

## One source

The fill was deleted. Each of its rules had bred a bug: repos that went back (K107), inactive ones left out (retest-6), nameless ones left out (fill-1), and tracks lost with a salvage that gave way (retest-4).
All came from deciding, repo by repo, what had happened in rows that cannot be read.

Now each shard comes whole from the copy that lacks least, and then from the latest. That is the first option above, with its two faults mended:

- **Orders are merged from every copy,** so one bad block gives up no erasure. An undated exclusion counts only from a copy that is no earlier than the one taken, since its lifting may have left no row. A salvage also keeps the readable orders beside a bad block, where it dropped them all.
- **The operator can choose** the 625,000 repos over the 18. The warning says how. In a bucket that choice is a manifest of its own, which also keeps the sweep from its parts.

A lost change log does not count against a copy: no consumer could go on in the earlier one either.
Several directories in one salvage make one file. At first a sounder copy was taken there only if it had all the orders of the latest, so one late order chose the damaged copy, and the others' orders were dropped.
Now the file's description has the orders that the copy taken lacks. A new kind of frame would have no limit, but the fifth release could not read the file. It ignores the field, and demands a list instead.
The description holds 1 MB, or some 9,000 orders. Beyond that the command says to salvage each directory by itself.

A salvage of running nodes read only the furthest replica, so one bad block there lost orders that the others had. It now shares the directories' rule. It stops at the first undamaged copy, which has all the orders of those behind it, so a sound cluster is read once.
Sharing the rule showed two faults in it. A later copy without a header did not count as later, so its lost orders went unreported. And such a copy gave way to *no* copy, since it could name the repos that it lacked.

**The price.** The default loses apps' writes since the backup, and later changes on hosts that have died since. A salvaged repo whose state is lost no longer gets its revision from the log, so its host could serve an older one, as after any restore.
