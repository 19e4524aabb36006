# What the fixes of wrong answers cost in lines

**The aim** was that the fixes since 886c3343 remove more of the product's lines than they add. **It is not met.**

## The count

A line is one of a Go file that is no test, comments included. Each commit counts whole, and belongs here if its main job is one of those fixes, a repair of one, or a simplification of their mechanisms.
The work on voters and on the real network is left out, as are pure moves.

```sh
net() { git show --format= --numstat "$@" -- '*.go' ':!*_test.go' | awk '{ n += $1 - $2 } END { print n }'; }
net d2aca8de 295610cc b54b916b b3c1d939 1bdb037f 2ec667bd 527b5d60 0d27df59 68eddba0 d2eb5f66 cbb02c31 6d5e98ef 5efc20b9 b62ababd \
    ec958b48 6020e81a 0bbb06cb 4abaae3f 0247324e ca683a94 afc2dcb5 f8a66283 e82d0d9a a70f9aa5 0b5a9ddd 545a2ea7 5be8e713  # the first fixes
net 00f263c3 b1700c2d ddbf23a3 68616780 140e3f88 741d22f5 80a68181 e607e892 a5ae2f0c 16b9434a 9b918b4b a910971f           # those that were left
net 4c0890e3 806c114d                                                                                                    # the simplifications
```

| | Net lines |
|---|---|
| The first fixes | +423 |
| Those that were left | +305 |
| The simplifications | -379 |
| All | +349 |

## What went

| Change | Why nothing is lost |
|---|---|
| [The reader of lists](reading-a-list.md) takes one column for names | The manual promised no more. Two odd forms are now refused. |
| One type of list, for three | They had the same fields. |
| One call reads a restore's loaded shards, for three with two loops of retries | All nodes of a restore must now have the same program. |
| The first shard no longer polls for a later list of collections, and the others no longer copy its hidden hosts | Merging the shards' orders does both. |
| A webhook's new hub waits for no lease | The hold covers what the last hub may still post. |
| `cluster drain` no longer checks the node's answer | Every program that can run checks it itself. |

## What was weighed, and stays

These were read, and not built. The savings are estimates.

| Candidate | Lines | What it would cost |
|---|---|---|
| Keep no check of a handle in Tap's window | 40 | The list of young checks that hold the saved position is the window again. |
| Say `handle.invalid` at once for a new handle | 60 | Every rename would show as invalid for a moment. |
| Leave rechecks to passes over the stored rows | 80 | None is stored before version 7, so those of the last release would be lost until the raise. |
| The webhook's fallback to bytes | 45 | An app that throws on a float would block that repo for good. |
| The census's joint call, and its stand-in before version 7 | 40 | Each listing would take 2 ms for its marks, in place of 0.5. |
| Marking `takedowns` from a node's own replicas | 70 | On five nodes, one may lack the only shard that knows. |
| Tap's ids that keep to the date after a restore | 120 | Mirrors that have been restored would give ids again. |

`deadcode` finds nothing in these packages. What is left is nearly all one mechanism for one tested promise, so more must come from giving promises up, or from one log of orders and one path of recovery.
