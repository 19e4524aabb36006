# A slow node: wait for it, let it trail, or have it do less

**Problem.** One strained replica stops the loads of all its shards. With one node of three at a third of its CPU, a load should keep 60% of its rate.

**Method.** Three nodes on one core each, 12 shards, 60,000 repos with 76 records on average, 100 commits/s, two consumers and the checker's reads. One node was stopped for 20 ms in every 30.
The figure is the repos loaded after 90 s. **Each is one run on a crowded machine,** so compare only within a column. On so small a node the planner moved no leads, so the slow one kept four.

| | On fa42f861 | A little later | Samples in which its merges were behind |
|---|---|---|---|
| No slow node | 29,000 | 39,200 | None |
| The others wait for it | 16,700 and 18,100: 60% | 20,600: 53% | 17 to 22% |
| It trails: its strain stops nothing while its log is under half of `--log-limit` | 26,100: 90% | | **70%** |
| It has no index at all | 28,200: 97% | | 2% |
| **It puts its index off once it is behind (kept)** | | 25,400: 65% | 7% |

In the last row the node was told that it was spared. **Nothing has run on nodes of 8 cores,** where the planner does relieve it.

We had guessed that flushes were what held a slow node back. It was the layers. Takings were 7.7% of its CPU, merges of layers 7.6% and merges of runs 5.3%, and they get only what commits leave.

## What each costs in safety

| | Confirmed data | If a second node fails | Bounds |
|---|---|---|---|
| Waiting | Three copies | The slow node leads at once. | All hold. |
| Trailing in its log | Two copies of the newest | No commit until it has caught up, which may be minutes | At `--log-limit` it needs a snapshot, which costs it more than the entries would have. |
| Trailing behind its own log (measured) | Three copies | Commits go on. If it wins an election, that shard waits for its backlog. | Applying heeds no strain, so its layers and level 0 grow without bound. It was behind for most of the run, and never recovered. |
| Putting the index off | Three copies | The slow node leads at once. | All hold. Its counts and searches read up to 132 layers in each shard. |

Trailing only borrows time. The log's 16 GB are a small part of a first load of terabytes, and after them the cluster goes at the slow node's pace all the same.
The index is the one thing that can be left out, since later takings read merged layers, and skip the merges of small runs. So the others still wait, and the slow node does less.

## The rule

A node is *spared* while it is unfit, or has been relieved of leads. If its merges are behind then, it takes no more layers until it is spared no longer.
Both are needed. Equal nodes all fall behind in a fast load, and must go on serving reads. A spared node that keeps up loses nothing by its index.

A rewrite that takes deleted rows off the disk waits for the index. So an erasure ends the pause, and so does a layer that has waited a day, well within the week after which it must be rewritten. A node that is being rebuilt has old layers, and so puts nothing off.

Left open: a spared node still answers counts and searches itself, and each costs it more while its index waits.
