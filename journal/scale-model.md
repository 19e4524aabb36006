# A scale model of one node's store

**Problem.** The largest run held a six-hundredth of the target's records, and what a store costs depends on its depth.

| Way to scale down | Verdict |
|---|---|
| Divide every size, repos included | Repos of a few records have no stages, and each layer's fixed costs would count 256 times. Not built. |
| Keep one shard of the 64, and divide memtables, levels, cache and tables by 64 | Built first. Creating its tables of 128 KB took 7% of the CPU. |
| The same with tables of their real size (kept) | Repos, layers and files are real. One shard of 250M records stands for 16 billion. |

It runs Larkfeed's handler, the packer and the store on the simulator's records, without Raft. It counts what the log would have carried.

## Against a real run

Bytes written for a record, log included. The real runs are three nodes at 49M records, as the kernel counts them.

| Store | Real | Model at 0.04 to 0.14 billion |
|---|---|---|
| Format 1 | 733-743 | 541-696 |
| Layers | 286-307 | 267-292 |

The model is low by up to a quarter for format 1 and a tenth for layers. It lacks Raft's framing and the pages that each sync writes again. Its times are
good only for comparing its own lines. Its one shard takes a whole node's load, so layers pile up behind a large merge far more than on a node.

## The text

The simulator had 50,000 made-up words, and took seven words in eight from a list of 350. Any index of that looks small. Three in five now come from the list,
and the rest from two slopes of Zipf's law with no last word, so that the vocabulary keeps growing with the text. The words are still made up, and the
slopes are our choice, not fitted to real posts.

`outgrow`'s falling rate had been read as the store slowing down. It is the limit that the scenario gives its hosts.

## A whole node

One shard times 64 cannot stand for an index that all shards share. So the model now has all 64 and the real index, and counts the reads of files that a cold request makes. One run, without packs:

| Records | Runs | 25 counts | Likers | A common word | A rare word |
|---|---|---|---|---|---|
| 6M | 16 | 56 | 16 | 13 | 16 |
| 24M | 10 | 80 | 10 | 9 | 10 |
| The same, merged | 1 | 25 | 1.4 | 0.9 | 1.4 |

A list costs a page in each run. A count does too, unless the run is small enough for a filter. So only the number of runs depends on the size, and that comes from the choice of merges.

| Way to reach 27 billion records | Verdict |
|---|---|
| Scale every threshold down | The runs follow the number of takings, which is 65,000 and comes at two a second. |
| Fit a logarithm to the doublings | The runs rise and fall with each large merge, as above, and small runs have filters that large ones lack. |
| Play the real `chooseRuns` on sizes alone, with three workers at the measured 130 MB/s (kept) | It takes seconds. It leaves out the page cache, the weekly rewrite, and merges that yield to commits. |

| Blocks for 25 cold counts, modelled | Just loaded | First hour of reads | Fourth day |
|---|---|---|---|
| 27 billion, 886c3343 (one shard times 64) | 22,600 | | 2,100 |
| 27 billion | 605 | 230 | 67 |
| 70 billion | 711 | 237 | 129 |

The first column is one instant, and moves with the rate of merges: at 60 MB/s it was 733, and a second run measured 81 MB/s. Under 2,500 requests a second the model merges the whole index 2.3 times a day, since readers keep paying for it.
[node-index.md](node-index.md#paying-less) has the figures since the rules changed. At 24M records it gives 21 runs and 190 blocks where the real one had 10 and 80; the real one had been left to finish its merges.
