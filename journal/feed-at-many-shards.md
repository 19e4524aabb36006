# The feed with many shards

**Problem.** Polling each shard took 24% of a serving node's CPU, and a cursor of 15 KB went with every message.

Six nodes with one replica shared three cores with the simulator, on a busy machine. One consumer read 500 commits/s for 15 s. Each figure is one run.

| Shards | Build | Serving node, cores | Bytes a commit | Median and p99 lag, ms |
|---|---|---|---|---|
| 256 | Polls | 0.30, 0.28 | 1,319, 1,228 | 16, 36; 14, 28 |
| 256 | One stream a peer | 0.27, 0.27 | 1,459, 1,414 | 16, 31; 16, 29 |
| 256 | And cursors at 500 KB/s | 0.26, 0.25 | 1,336, 1,337 | 16, 31; 17, 33 |
| 1,024 | Polls | 0.41 | 3,529 | 17, 71 |
| 1,024 | One stream a peer | 0.38 | 4,259 | 20, 129 |
| 1,024 | And cursors at 500 KB/s | 0.36 | 1,506 | 35, 146 |

The stream gains less than expected. At 1,024 shards, following fell from 24% of the profile to 15%, of which 9 points are still polls: the node's own shards have no stream.
Polls remain as the fallback, so a stream needs no routing. It uses the calls' connection, since snapshots fill the bulk one.

A shorter cursor was not built, since each shard needs two positions and a load number. Messages without one would change what clients see, so changes gather instead.

## The rise in p99

The three builds were run again in turn, three times, with 1,024 shards on six nodes with one replica, 3,000 repos and 500 commits/s. Here p99 is that of the worst 10 s, and there are two consumers.

| Machine | Build | Median lag, ms | p99, ms |
|---|---|---|---|
| Three busy cores | Polls | 39, 35, 51 | 350, 252, 662 |
| | One stream a peer | 40, 31, 43 | 295, 275, 483 |
| | And cursors at 500 KB/s | 48, 53, 52 | 291, 430, 381 |

The nodes alone take 2.3 of those three cores. One build's p99 varies by a factor of 2.6, so the earlier single runs showed nothing.

## An idle feed's barriers

They were suspected of the idle CPU with 30,000 hosts, which was 2 cores. Three idle nodes with 64 shards and four hosts took 0.34, 0.33 and 0.29 cores with no feed, and 0.36, 0.36 and 0.34 with one, in turn on a busy machine.
So they cost 0.03 cores, and stay: they are what makes a node that is cut off fall silent.

## Not done: a new consumer's reads of states

Repos are sent in load order, and states lie in DID order. In one shard with a cache of 8 MB, a read took 3.7 µs among 10,000 states, and 13.1 µs among 600,000.
Sorting 64 at a time gave 12.1 µs, 1,024 gave 10.2, and all of them 3.6. Only a whole shard in DID order would help, and grants cannot follow that order.
By arithmetic the growth is 9.4 µs a repo, or six minutes of one core for 40M. Their 70 billion records take 19 hours of one connection, so it matters only to a consumer with a narrow filter.
