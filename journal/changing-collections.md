# Changing the collections of a running mirror

## The problem

Widening or narrowing needed a new mirror. At full size a change lasts days, some hosts are down, and hidden accounts cannot be fetched at all. So there is no
moment at which the whole mirror switches: each repo must switch by itself, and apps must never get a delete for a record that they were not given.

A partial mirror already stores the path and CID of every record, to check trees. That gave two things for nothing. Reads can tell "not fetched" from
"does not exist", and a repo with no record in a new collection needs no request.

## What a repo remembers

| Option | Why not, or why |
|---|---|
| Nothing: apps have exactly the records whose bodies are stored | New collections' commits would flow at once. But an update would have to pose as a create, and a repair of a damaged copy could not know which bodies the apps had seen. |
| Its filter, as text | Up to 4 KB in a state that each commit writes. |
| The number of one filter | A change that both adds and drops leaves a hidden account with the intersection, which is neither filter. |
| **A set of filters' numbers, all of which a record must pass** | Chosen. It is empty in format 1 and in a mirror that never changed. Two or more members mean "needs a fetch", so queues and progress follow from the state. |

A list that returns gets its old number, so taking back a mistaken order costs nothing for the repos that the pass has not reached.

## The fetch

Records are named by their hash, so the first idea was to fill the holes from an export without holding commits. A busy repo defeats that: each commit during the download makes
a new hole. So commits wait from the request on, as in a resync, and the export lands as an ordinary snapshot, which may be at the held revision.

The fetch is in the backfill's class, which yields before it asks. A job that yields holds its repo's turn, so a gap in that repo would have waited for as long as the node was busy.
Such a job now looks at its repo once a second, and gives way to a repair.

Each commit used to end a repo's backoff, which would have made a busy repo on a failing host ask again at every commit.

## The order

Taking the list from the flag would let one node with an old unit file drop terabytes. So the flag only founds a mirror. An order goes to the first shard with a rising number, and that shard's
leader spreads the highest number that any shard has. That also mends a backup taken across an order. A node accepts any list that the mirror has had, since it must be able to restart
unattended, and refuses others, since whoever edited the flag expects something to happen.

A load that began under the old list can be published after the pass has gone by. The pass therefore waits for the changes in hand, by the same generations as a new app's replay.
