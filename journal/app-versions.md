# Only the live version of an app may hold anything up

## The problem

Three faults had one cause: a shard treated every registered app alike.

- Three nodes ran versions {2,4}. One was restarted with {2,4,5} for three seconds and then went back. Leads go to the node with
  the newest apps, so all 64 shards had registered version 5. No node had it any more, and every shard waited for it for good.
- A version that was still being built failed on one repo. That parked the repo for the live version and for every consumer.
- A change was published only under the set of apps that it was prepared with. Adding and dropping a consumer every 2 s restarted
  a load of 600,000 records for ever.

## What is live

A shard knows only whether a version is complete in that shard. An empty or small shard completes at once, so "complete here" would
have made version 5 live in some shards within the three seconds. The leader of shard 0 therefore looks at all shards once a second, and
clears the flag `Building` when all are complete. The flag is stored inverted so that format 1's rows, which lack it, read as live.
An app's first version in a new mirror is live at once: there is nothing to build, and its failures must park repos from the start.

## What happens to a version that fails

| Option | Why not, or why |
|---|---|
| Leave the repo out, and replay it later | Works only if the version has none of the repo's rows. After a failed commit it holds the rows of an older revision, and the old records that would undo them are gone from the copy. |
| Keep undo rows for each missed path | Right, but needs a read before each write, spilling for large differences, and its own purge, since the rows hold a person's old records. Three new mechanisms for a rare case. |
| Give the version a purge of the repo | Freezes the repo, which delays the live version. The version may fail on the purge too. |
| **Stop the version in that shard, and build it again** | Chosen. One mechanism covers failures in replays, loads and commits, and a leader that lacks the version. |

The price is the shard's progress. `Apply` may do nothing but write to its batch, so a failure is nearly always a bug that needs a new
program, and that usually raises the version anyway. The wait before a rebuild doubles from 1 s to an hour, and a new leader does not wait.
None of these was measured; the choice is about how much can go wrong.

A version that a newer one has replaced is not live either. That gives a way out that did not exist before: if version 4 parks a repo,
version 5 is replayed on the parked repo, goes live, and version 4 is stopped at its next failure.

## Going back

A leader whose program lacks a version drops it, unless it is live and the program has no version of that app at all. That last case is
usually the wrong program on a data directory, and an app's state cannot be fetched again, so the shard waits, `/readyz` fails and says why.
It also waits if its own versions are older and unbuilt, while a member that was last seen with newer apps is merely down.

## Changes in hand

The first idea was to publish a first load under its old set and mark the new app as skipped. That would let a reader of a complete app miss
a repo that the mirror shows as loaded. So the app waits instead of the change: each change counts against the generation of its set, a replay
starts only when the older generations have drained, and a dropped app's data is deleted only then. A drop is now one write, which frees the name.
