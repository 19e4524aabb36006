# A cluster version

Base: d3119853

`scenarios/upgrade/run.sh` builds that commit, and upgrades a cluster from it to the checkout.

**Problem.** Both upgrades so far stopped every node, and a backup was the only way back. Nodes demanded equal formats of each other, and each leader stamped its own on its shard.

## The design

A program has a range of versions, and the layout an active one. Entries are Pebble batches, so a follower never had to understand them to apply them. But it serves reads from them and may lead next,
so the rule is the strong one: no program ever meets a row or a call of a version that it lacks.

| Way to raise | Outcome |
|---|---|
| Survey the nodes, then set the version | Not built. A node can be taken back between its answer and the commit, and its Raft streams were admitted before the raise. A pack that it cannot read looks like damage to it. |
| The same, with a check on every message | Not built. Answers to calls that were already admitted escape it too. |
| First *require* the version, and activate it once every member has saved that (kept) | The node's file shuts an old program out of a current disk. The header of each call shuts it out with an old or empty one. It takes 0.6 s. |

The cost is that a raise needs every member, and waits if one stops in the middle. It is final from its first step. Letting it be cancelled would mean lowering the files again, for a window of half a second.

A call's header carries the program's range, narrowed by what the layout requires, and two nodes talk if their ranges meet. That one test replaced the check for equal formats.
A start used to fail if *any* peer had another format. Kept as it was, one outdated node in a restart loop would have stopped the starts of all the others.

A shard's header goes out with every entry, so it simply follows the cluster's version. No separate raise goes through each log.
A restored cluster takes its backup's version and not its program's, or a trial restore would close the way back.

## Two real builds

The first proof had a small change on purpose: a mark at the start of each pack, which the base takes for damage (9a62ce4). Three nodes of 8 cores with Larkfeed, 15,000 commits/s beside a backfill,
ffadcfd to 3dd5c90. The greatest lag in seconds, at any of three consumers:

| Run | Canary | Rollback | Rolling upgrade with a kill | Raise | Commits timed | Verdict |
|---|---|---|---|---|---|---|
| 1 | 0.15 | 0.23 | 0.52 | 0.25 | 78% | Failed: 90% must be timed |
| 2 | 0.10 | 0.10 | 0.18 | 0.05 | 96% | ok |
| 3 | 0.13 | 0.18 | 0.25 | 0.09 | 92% | ok |

No run had a wrong answer, and every consumer went on from its cursor. In the first the machine's cores waited 234 s for their host, against 1 s in the second. Commits are not timed until their repo is loaded, and backfill yields when cores are short.

**Moving the base.** Version 4 is unreleased, and changed many times on the day of that run. But no later commit can be the base, since each has version 5 too. So `move-base.sh` commits the tree with version 5 taken out, reader and all, and then puts it back.
That base is a real build which cannot read the new packs. It differs in nothing else, so it proves less than a real last release will.

## In virtual time

There the base is this program with a narrower range. It could read the new rows, so a hook fails the run if it applies one. With the gate in the packer removed, three seeds of three failed.
With the check of calls' headers removed, none of twelve seeds of the late rollback did, presumably as the old program learns the layout first. Only a unit test guards that check.

The first 100 seeds had three failures. In two, the plan restarted a node just after another's disk was wiped, which waits for the operator by design: the plan was wrong.
The third was a shard that never elected a leader, after restarts alone: two restarted voters were a term ahead of the one with the longest log.
They dropped its pre-votes in silence, so it never learned of their term. `TestACandidateLearnsOfATermThatItMissed` guards the fix.
A node that stopped by itself also froze the virtual clock, because two goroutines met in one `sync.Once`.

## Pinning the encodings

| Way | Why not alone |
|---|---|
| Sample bytes for each type | Nobody adds the sample for a new call. There are about a hundred calls. |
| Record the types as a node registers them | That misses rows, streams and files. |
| Read the source with `go/types`, and follow values into the CBOR library and names into the peer service | It cannot see bytes that are laid out by hand. |
| Also list the calls that append bytes, with their constants' values and without variables' names | It changes when code is only rearranged, and misses arithmetic done beforehand. |

The last two are kept, with samples for the main formats. A sample has a line for each field, so a new field only adds a line, and "every released line is still there" is the whole rule of compatibility.
Reading the source takes 2 s. Six planted changes were all caught: a longer array, another key, a new row, a shifted flag, swapped fields and a renamed call.

## The secret

The usual way takes three rounds of restarts: accept the new, use the new, drop the old. Two do if the ends agree on a key in the handshake. The server's certificate had to stay as it was, or a node of format 3 would be
reported as having another secret. So the caller names its keys as application protocols, and has a second certificate whose issuer names the key, by which Go's TLS picks it.
