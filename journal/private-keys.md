# Reading an app's private keys for a commit

**Problem.** Larkfeed reads three or four private keys for a like. That took 21 of 420 µs, and 36 at depth: 15,000 repos of 15 times the size in 4 shards (`DEPTH=15`), where large layers have no filter.

Figures are from profiles at 3,000 commits/s on four busy cores, in µs for each 64 of signature, one run each unless a range is given.

| Change | Before | After | Kept |
|---|---|---|---|
| Seeks remembered by layer and key, and a layer's filter asked before its repos | 16.3 | 14.9 | Only the order |
| The same at depth | 35.9 to 36.5 | 37.7 to 39.0 | |
| The newest summaries at hand, outside their shared cache | 1.1 for that cache | 0.5 | Yes |
| The quick way is tried again once the list of layers is known, before the open layer is indexed | 2.2 for the slow way | Not in the profile | Yes |
| **Values remembered by key, as they are written or sought** | 22.6, with Larkfeed 5 | 15.1, and 1.4 for the writes | Yes |

**Wrong guess:** that a cache by layer was the elegant one, since a layer never changes and nothing needs invalidating. But merges replace the young layers within seconds, and a key that each commit writes is in a new layer every time.

The cache by key sees every small write. It does not see a stage's keys, so a stage of a repo that it holds empties it. A first load's does not. It has 4 MB a shard, in the structure that the states' cache had, and dies with the lead.
A purge retires the repo's ID, so nothing can read what is left of it there. Nothing is stored or served.

**What is left** is keys that are read once, such as the vote on a new post: a filter in each small layer and a seek in each large one. The last change was not run at depth, and cannot help those.
With the store in memory they cost about 25 µs there, and on a cold disk they would cost a read for each large layer that has the repo. The cure would be a filter of private keys alone for such layers, which have none because of their counters.

Nothing else grew much at depth: one node's commit went from 235 µs to 272 to 297.
