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
