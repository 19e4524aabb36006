# A recovery starts from the newest of everything

**Problem.** `cluster recover` decides which copies survive. It asked the members of the planner's own layout, and that could be days old.
Its result has the highest version that any layout can have, so every other node then followed it, and gave up better copies.

| Option | |
|---|---|
| Let the node with the newest layout plan | The stale node does not know that node, so it cannot pass the order on. |
| Send the layout with every greeting | A change of protocol, which would not help before a raise of the cluster's version. |
| **Greet back whoever has a higher version** (kept) | A greeting has the caller's version and address already. It also mends `status`, `trust-disk` and a salvage at the stale node. |

A member without a controller greets all that it knows, four times a second, and a controller briefs them. So a plan waits until its node has run for 4 s, and repeats until no answer has a higher version.

That cannot cover nodes that are cut off just then. They defend themselves: a layout with a new recovery, in which a node is neither a member nor removed, was planned without its copies.
We first wanted such a node to stop. But then one mistaken command at a stale node would stop a healthy cluster. So nodes that were overlooked together go on, and shut the other side out. Only one that is alone stops.
The price: a disk whose address another has taken can no longer rejoin after a recovery.

## Replacing the last copy

A shard's keys have one place in the store, so a backup cannot be loaded beside the copy that it replaces.

| Option | |
|---|---|
| Load on another node | There may be none. |
| Read the backup twice, first only to check it | The store can fail in the second reading. |
| **Save the checked dump in a file first** (kept) | It takes room for one more copy of each shard that is loading, and a local write and two reads. After a crash, the next recovery finishes from the file. |

## When is a copy current?

A node that hears nobody cannot tell whether the others died or went on without it. So a copy counts as current only if it has caught up since its node started, has its vote, and the node is in touch with half of the members.
Any other takes the refill that a backup takes. The last of three nodes thus refills if the command comes over 13 s after the loss, and apps' reads wait for that.
