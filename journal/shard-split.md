# Splitting the shard's leader

## The problem

`shard.Leader` had grown to 45 files and 6,100 lines with eight jobs. Any method could reach any field. No test called `shard.New`, because
`Env` held the concrete services for hosts, stream and directory. Three of the four crashes and deadlocks that a review found were in it.

## What was chosen

Four packages came out, each importing only those above it in this table. The pacer went to `internal/pace`.

| Package | Owns | What it took to cut it loose |
|---|---|---|
| `entry` | The open Raft entry, the header, an entry's size and when it closes | The entry held the apps and pointers to repos. Now an app registers an `OnClose`, and a repo lends an `entry.State`. |
| `apps` | Versions, their builds and their logs | The set of apps lived twice, in the entry and in an atomic pointer. It is now only the pointer, changed under the log's lock. |
| `change` | One prepared change, from its first write ahead to its publication | Folding was told of rows by each kind of change. Now `publish` asks the change. |
| `resync` | One turn at a host | Its steps took the queue's private type. They need only `actor.Repo`, and six methods of the leader. |

Freezing and publishing stayed in `shard`, with folding. They are steps of the repo's queue, and moving them would have exported the queue.

## What was learnt

- No function given to the log ever returned an error, though each of 20 call sites had to say `return nil`. The error is gone from the signature.
- The move was done by a script that cut declarations out by name. It compiled after one correction, so the coupling had been shallower than the count of references suggested.
- The first direct test of a leader needs 60 lines of stand-ins. It runs ten chains of leaders, each losing its last entries, in virtual time.
