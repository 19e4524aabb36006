# Zones: one ranking for every move, and no rebuild in an outage

**Problem.** Copies went to neighbours on a ring of random ids. A fault review found that losing three of nine nodes stopped shards in 81 of 84 cases, and took every copy of some in up to a third.

## Placement

| Option | Why not |
|---|---|
| Order the ring by zone | It is right only for equal zones, and only until the first move. |
| One copy a zone, as a constraint | It has no answer for two zones, five copies or a zone whose disks are full. |
| A quota for each zone, worked out from their sizes | Worked through on paper. The quota changes with every drain and death, and in an outage a repair could use it up and leave a drain waiting for ever. |
| **Rank the nodes by how many of the group's copies their zone has, then by load** | Chosen, and the only one built. |

A new pass moves a copy wherever that lowers its number of neighbours, and balance may never raise it. So moves end, at the evenest spread that the nodes allow. `zones_test.go` compares that with a bound worked out
another way, for twelve shapes and 100 random histories. A repair ranks room first: a copy in the wrong zone is better than a full disk.

Nodes are given their zones one by one, so early moves can aim at a node that turns out to be a neighbour. Holding moves until all have zones would never spread a mixed cluster. Instead a copy that is still on its way changes course.

Founding deals the shards out one by one. In one of the 24 cases it ended a copy short of even, which costs one move of an empty shard. The founders' zones are stored, since a founder that arrives late must work out the same first voters.

## An outage

The first idea was never to call a silent zone's nodes dead. But `dead` also ends the waits of erasures, drains and removals, and removing one node of such a zone would have waited for the next.
So they are dead and *expected*, which only keeps repairs off their copies. Each stays expected until its zone has answered for `--dead-after`. Otherwise the first node back would be handed the copies of all the rest.

A fourth zone could take a lost one's copies and keep the spread. It does not: that is a third more data on every other disk, and as much again to move back.

## Probes

`/readyz` failed on every node while any shard had no leader. Adding a route for load balancers would have broken nobody, and left the harm as the default. So `/readyz` changed, as little as would do: it overlooks
stopped shards, and still waits for the node's own copies of the rest. The old rule had not been a sound gate for restarts either, as it passed while another node was down. `/restartz` asks every node.

## Distance

Zones' names say nothing of distance, so it is measured: once a second, the round trip within which a node reaches half of up to eight peers. The kernel's figure would be free of our own queues, but does not see through a proxy.
A queue delays some echoes and distance all, so a rise must show in twelve in a row, and a node whose cores are full is never called distant. That matters, since a false verdict puts its leads on the others for 30 s.
The verdict is a word in the layout, and `picture.flaw` is where other tests of fitness belong.

Five processes in network namespaces ran at 500 commits/s, and the relay's reader got 80 ms and 2% loss to its peers for 45 s. Each row is one run. The first is the fault review's, on another seed and six cores; the others had four.

| | Commits over 5 s, of about 22,500 | Greatest lag |
|---|---|---|
| The release | 16,011 | 40.9 s |
| The reader moves, and leads are offered | 2,539 | 38.4 s |
| A leader whose offer fails also has a follower call an election | 152 | 6.2 s |

I had expected the second row to be the cure. The verdict came after about 4 s, but eight of 13 leads stayed to the end: a transfer waits for a follower to catch up, and on that link none ever did.
The last row still misses 5 s. About 4 s go on the verdict and 1.5 s on the failed offer, and a node takes only four leads a round.

## Bytes that cross zones

`scenarios/zones/bytes.toml`, six nodes in three zones at 2,000 commits/s, counted by proxies between the nodes, one run: **7,666 bytes a commit**, for frames of 5,333. By arithmetic that is 2 TB a day at 3,000 commits/s.
Two thirds of the frames must cross once to reach their leader, which would be 3,555. The rest was not broken down, and nothing was done to lower it.

With side-loaded entries and Larkfeed 5, one run each: 6,942 bytes on six nodes, and 3,122 on three, where every node reads the relay itself. The sizing guide's bill has these, with a month of 2.63 million seconds.
