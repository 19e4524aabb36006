# What goes back with a shard

**Problem.** A recovery takes some shards back in time, while the other shards, the nodes and the clients remember their future.
Eight bugs came from that ([the list](bugs/a-shard-went-back-alone.md)), each in a field that nobody had thought about.

`afterALoss` in `internal/store/losses_test.go` now has a rule for every field of the header and every kind of row, and the test fails for a new one without.
These are what a node remembers of a shard. `rememberedAfterALoss` in `internal/engine` has a rule for each table of its services, but does not see these, which lie deeper.

| A node's | After a loss |
|---|---|
| Tail of the change log | Begins anew with the timeline. |
| Count of erasures, in the feed | Begins anew with the loss, and the pages that were read ahead are recalled. |
| Counts of erasures that it has wiped, and that Tap's hub is rid of | Stay. The shard skips them. |
| Note that its disk was trusted | Is deleted once all shards have heard. |
| Scope | Stays. It is compared with the other shards' and not with the old one. |

## The mirror's state that each shard copies

That is the scope, the apps and the consumers.

| Option | |
|---|---|
| Mend it after the shard has opened, as was done for consumers' names | Too late: the first leader has stopped its node by then, or stands still for an app. |
| Keep it in the membership group | That group is forked too, and backups do not have it. |
| Rewrite the dump as it loads | A shard that goes on from an old copy has no dump. |
| **The closed shard's leader asks the shards that did not go back, before it starts** (kept) | It is repeated by every leader until the shard opens, so an interruption does no harm. |

It drops only what no such shard has. If every shard went back, those from a backup ask those from a copy. If none has a copy, nobody knows better, as in a restore: the backup's state holds, and `apps drop` works while the shards are closed.
A closed shard can be asked once all nodes have this program.
We first asked only shards that were surely current, and before the raise only open ones. An independent, model-run test showed that one restarted survivor then leaves nobody to ask.

### In a restore

Shards from salvages and backups differ in age too, but none is known to be current. Once they are loaded, the restore asks each for its state and for the date of its last write.
If they disagree, the layout keeps the latest state until every shard has had a leader, and nothing is served before that.

| Option | |
|---|---|
| Let the salvage's shards be witnesses | A salvage is dated when it is made, and its disk may have been dead for weeks. A damaged shard has lost its list of apps. |
| **Go by the date in each shard's header** (kept) | That rests on clocks. So it never drops an app that the program has, and a consumer that it wrongly drops is refused, not misled. |

## The count of erasures

| Option | |
|---|---|
| Pair the count with the shard's history wherever it is kept | Three places, one of them on the disk, and old nodes would not. |
| Raise the count at the recovery | Every node would write all its files anew, just when the cluster is weakest. |
| **The first erasure after a loss goes on from the loss's date in seconds** (kept) | It is only a larger number, so older nodes are covered too. |

That rests on a clock, so two checks do not: a node wipes whenever the count differs from its record, and the feed forgets its count at a loss.
