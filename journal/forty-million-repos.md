# Forty million repos on separate machines

## The question

Do three replicas of 40M repos and over a billion records, from 30,000 hosts, come out right, through a burst, a kill and a cold restart of every node?
One machine cannot say: the data is 550 to 650 GB, and the largest that I have has 70 free. The largest run with an `ok` had 4M repos on 96 hosts.

Borrowed machines have at most 8 cores and a disk of 32 GB, so the disks decide how many it takes: about 36 for the mirror, one for the checker and five for the relays and hosts.
[Four earlier tries](a-billion.md) failed, so the same scripts first run on one machine, and then with 1.5M repos on six nodes.

| Part of the run | Estimate, by arithmetic |
|---|---|
| The load: 330 GB of exports over the big host's one link, or 200,000 to 320,000 core-seconds | 25 to 35 minutes |
| Traffic and faults | 4 minutes |
| Silent losses | 10 minutes |
| Judging 1.2 billion records on 8 cores | 15 minutes |

## The rehearsal

Six nodes of 8 cores loaded 1.37M repos with 43M records in 184 s, and gave no wrong answer. It cost 12 core-hours, and changed the plan in four places.

| Finding | Change |
|---|---|
| A copy of a repo took 6.1 KB, so the whole is 680 GB. A machine has 25 GB free. | 43 nodes. The load took about 5 ms a repo, so 6 cores each are enough. |
| A relay's machine had 10,000 of its 20,000 files open, with a seventh of the nodes. Each node kept 64 downloads at a host with no real limit. | Ten relays. The cluster keeps at most 1,536 at such a host. |
| The directory got 352 lookups a second, where 330 are allowed. Its shard had changed leaders. While the new one gave no permit, lookups that had had their turn piled up. | A node lets a quarter of a second's worth wait for a permit. |
| One of those reached the directory 7.6 s after the export had brought its key and the repo had loaded. | A lookup ahead of the export is called off when the key comes. It writes nothing before its answer, so no new leader repeats it. |

The cause of the last two is inferred: that lead moved 4 ms before the repo's first lookup.
