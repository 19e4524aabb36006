# Erasing a person, and hiding on the operator's word

[docs/guides/erasure.md](../docs/guides/erasure.md) has the behaviour. A purge already made a person unreadable at once, but their bytes stayed for up to 30 days,
or for as long as a consumer had not acked, and nothing could say when they had gone.

## Where the bytes were

| Place | Why a purge left them | Now |
|---|---|---|
| The state and the identity row | Key and host were kept, and the next directory entry would restore them | Cleared after every event, as the handle is |
| The change log | It waits for every consumer's ack | Erased after half a minute |
| Layers of app rows | Merged within a week | Merged at once |
| Tables and blob files | A pass every three weeks | A pass at once |
| Pebble's manifest | It lists each table's first and last key, also of tables that are long gone, until it reaches 128 MB. The last key of a flush is often an app's. | It is replaced whenever its edits outnumber the tables, and a wipe waits for that to happen twice |
| The Raft log | Trimmed files are reused, and keep their old tails | The present files are deleted and not reused |
| The pass's own place | It is a table's first key | Compacted away at the end |

Downloads are spooled in files that have no name, so they go when the fetch is called off. The leader waits until the repo has no work in hand.

## The whole store, and not the shard

Rewriting only the account's shard would be 64 times cheaper. But a flush writes one blob file for many shards, and once a compaction has dropped the dead
value, the shard no longer refers to the file that holds it. Pebble offers no way to rewrite one blob file, or to ask which holds a key. So a wipe is the
whole pass, and it checks afterwards that no older blob file is left. At full size that is days (arithmetic; only small stores were measured), and a mirror
that erases daily rewrites its store all the time, at a quarter of one disk's pace. Blob files that end with each shard would allow the cheaper way.

A key for each person, thrown away on erasure, was the other idea. The key would need this same wipe, though of a small store, and the apps' ordered
index keys cannot be encrypted.

## Who must wipe

The first design had each replica act on its own shard's header. That misses a node whose replica moved away last week, and which still has the dead rows. So every
node asks all shards for their counts of erasures, and keeps the counts that it has wiped. A node that was down then needs no message and no special case.

A snapshot can bring unmerged rows to a node that has already said it is done. So a second count lies among the shard's own rows, and travels with the layers.

The Raft log is kept for a node that is down. Dropping it at once would turn a restart during an erasure into a rebuild of hours, so the wipe waits for `--dead-after`.

## Consumers that are behind

Their deletes are gone, and so a purge with no ops would leave the person in any program that follows the ops. Stopping such a consumer is loud, and it
can go on by replacing that one repo. Tap and Jetstream never sent the deletes, so they lose nothing. The same now holds for the purge of a damaged
copy, whose deletes were silently too few. A Go app cannot replace a repo, since a counter does not say who added to it. Its version counts such changes, and an alert stands until it is raised.

Erasing an account that was purged before had two traps. Tap is told nothing of an untracked repo, so an erasure is always logged as a purge of its own. And
erasing from the newest entry back would delete an earlier purge, which a consumer that only has the earlier load needs to find. So the oldest goes first.

## Hiding

The first idea was a relay's ban: hide, and ask the host when it ends. An operator's `unhide` would then do nothing while the host is unreachable, and a hidden host would not be
listed, so its deleted accounts would stay. Instead the status that others give is kept beneath the operator's, and goes on changing by the usual rules.

## The list after a restore

`restore` runs no leader, so it cannot purge, and a seeded mirror has no restore at all. So the list is a setting of `run`, and holds the start. To take it
at every start would undo each later `unhide`, and keep a node without a majority from ever answering `trust-disk`. Its digest in the shards' headers prevents both.
