# A billion records on 24 machines

The largest run had been 107M records on one node, and 4M repos on three. This is ten times the records, on 24 machines of 4 cores with 256 shards.
[earlier-figures.md](earlier-figures.md#a-billion-records) has the figures. **No try ended with the checker's `ok`.** A run of 435M records did, after the last fix.

## The simulator

One machine's link carries about 700,000 records a second of exports. So the hosts had to move.

| Option | Verdict |
|---|---|
| The judge's hosts redirect to other machines | Not built. The judge would still take 10M requests, and the mirror would be tested on redirects. |
| Separate processes for hosts, following the traffic by the clock | Not built. One that started a moment after its relay would serve exports older than the stream. |
| Each remote relay serves the hosts whose commits it makes | Built. It has those accounts already. The judge collects the request logs at the end. |

The checker stayed on one machine of 8 cores, and lost no rule. It judges about 1.1M records a second from eight parts of the feed, which is just the rate of
the load. A newer JSON decoder made that 35% faster on one core; it was left out, as it is experimental. Searches had kept every matching post, which
for a common word is tens of millions. They are now made first, and each true post is held against their results.

## Four tries

**The first stalled at 1% of the repos.** Until a relay's list has been read, each first load asks each relay about its account. Nothing bounded that but the
node's sockets: 13,000 questions were open at five relays and 26,000 more waited. The relays stopped accepting connections, so their streams broke and their lists
failed, which kept the questions coming. Inside each node the questions held all the slots that the directory's export needs. The simulator's proxy made it worse by running out of ports.
A node now has 32 at a relay, and leaves half of those slots. Three nodes had never shown it.

The same profile had every node with a worker following the logs of all 256 shards, at a call for each entry. It now follows those of the worker's part.

**The second loaded everything in 24 minutes, but one feed connection got 100 repos a second.** It read four pages at a time, a page from a busy node took about 60 ms,
and so a round of 256 shards took seconds. The feed took that for a slow consumer and halved each shard's grant, down to two repos, which did not shorten the round. Even on the idle cluster
it reached only 2,800 a second. Turns now go by a page's size, and only large grants shrink; the same connection then got 20,000 to 68,000 repos a second.

To get that fix, I restarted the nodes on a build that was twenty minutes newer. **The final searches then missed posts,** and more with each minute. I suspected the bitmaps
of merged layers, and fuzzed them for nothing. A field had been added in the middle of the stored list of layers between the two builds, which an unreleased format allows. The nodes raised `DiskDamaged`.
The same search on a cluster of one build missed 0 of 408 posts, against 352 of 397. Never change builds under a run.

**The third ended at 82%, when a simulator's machine of 16 GB ran out of memory.** It had 20,000 sockets open. Each node opens its own window of up to 64 downloads
or more to a host that states no limit, so 24 nodes gather at the slowest machine. Real hosts state limits, which the cluster shares. A bound on downloads for the whole cluster is not built.

**The fourth failed the checker from its thirteenth minute, with twenty or more "forged" commits.** It had simulator machines of 32 GB, with `GOMEMLIMIT`, and I stopped it at 94%. The judge works out
the traffic from its own clock, and a relay's clock had drifted ahead. The five commits that I decoded had arrived 1 to 5 ms before the time at which they were due. Earlier runs with remote relays lasted 20 s.
With remote hosts the judge now makes its commits a second ahead, which changes no rule: a commit must still be the account's true next one. Drift is also in the lag figures, by tens of milliseconds.
That fix has only a small test: the run of 435M had eight minutes of traffic, too few to need it.

There was no time for a fifth, which takes about 35 minutes. The judge held 26 GB of its 32 near the end of the fourth, so give it `GOMEMLIMIT=26GiB`.

## Where the time goes

The nodes' cores are full: about 85% busy, of which a quarter is the tunnels and the kernel. A profile of all 24 in the second try, at 790,000 records, 6,000 repos and 3,000 commits a second, was flat.
Fetching and storing repos took 21%, merging layers 12%, Pebble's compactions 7%, calls between nodes 8%, applying the log 6% and signatures 4%.
With 100 records a repo, the repos cost more than their records. The directory's export is dealt to all shards in steps that each wait for the slowest, and the load never ran far ahead of it.

## Twelve machines against three

While all had work, twelve machines loaded 2,440 repos a second and three 520 to 600: 4.4 times. But the last 11% of the repos took twelve machines 45 s of their 70.
On machines of 4 cores such a tail was one slow node, which led to [relief](relief.md). This one came with relief, and **its cause is not confirmed.** I suspect the link of one simulator machine: its totals
reached the judge seconds late, and loads of 600 repos from the same machines also waited 25 s for their last few. The machines were gone before I could look.

## 200,000 commits a second

The first ramp fell behind at 130,000, and the first dropped connections were all from one relay machine, whose link gave 126 MB/s. Without it, 130,000 held and 160,000 did not.
Near 150,000 the nodes were at 5.4 to 7.1 of their 8 cores, so the mean is now the limit as much as the busiest, and 200,000 would need them all (arithmetic).
Of the nodes' own CPU, signatures took 17%, applying the log 10%, flushes and compactions 9%, proofs 8%, allocation 8% and the collector 6%. The tunnels and the kernel took a quarter of each machine.
The judge is at its limit too: it held 24 GB, and its own progress lines paused for up to 4 s, which counts as lag. I ended both long runs on a timer, before their verdicts.

## Rebuilds

A rebuild ran at 210 to 230 MB/s, about the speed of the links, until the nearer source had sent all the shards that it led. The rest came from the other at 65 MB/s.
I first took that for the receiver yielding, whose rate is about the same, but it reported no strain. A snapshot comes only from a shard's leader. Letting any replica that is
caught up send it would keep both links busy to the end; it is not built.
