# A node deleted its user's own files under `--data` (user-1)

**Found by** an independent, model-run test: `index/products/segment-1.json` was gone after a start, with no warning.

**Cause.** The index deleted every name that its manifest lacked. The same mistake was in three more places: the Raft log deleted `raft/1.sum`, a node that started over emptied `data/` and `raft/` whatever they held, and a file named `LOCK` let Pebble loose on `data/2024.log`. A user's `cluster.json` was called damaged, with the advice to empty the directory.

**Fix.** Package `datadir` lists the names that a node gives, and only those are deleted. A first start or a restore refuses a directory whose `data/`, `raft/` or `index/` has anything else, before it writes. A directory that a node has used opens beside such files, unless Pebble would take one for its own.

| Option | |
|---|---|
| Demand an empty directory, and mark it | People keep their settings and lists there, and no release left such a mark. |
| Refuse to start over beside a foreign file | A stray note would stop a node from healing. |
| **Names** (kept) | A new kind of file must be added to the list. `TestAMemberHealsWhicheverFileIsDamaged` fails if a running node leaves one that is not. |

**Cost.** Three listings at a start.

**Tests.** `TestADirectoryWithAUsersOwnFilesIsRefusedUnchanged`, `TestAUsersOwnFilesAreLeftAlone`, and the one above.
