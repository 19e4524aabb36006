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

## The run

It came to its end in 80 minutes, and cost about 440 core-hours. **The checker found no wrong answer, but gave no `ok`: two limits were missed.**
[earlier-figures.md](earlier-figures.md#a-billion-records) has the figures. The build was 360c96f7 with the changes above, and so had no backlinks or rankings.

| Miss | What is known |
|---|---|
| 27,000 identities in the fifth second after the cold restart, against 200,000 | The nodes were running after 0.6 to 1.9 s, so their start is not the cause. A node holds a fourteenth of the shards, so each request waits for the slowest of 42 others, in the midst of their catch-up. Six nodes gave 153,000. That is a guess: I took no profile. |
| Two of 170,722 lookups came after their repos had loaded, where none may | Each was its repo's first, and one was 1.0 s late. A lookup could not be called off while it waited for a connection, and now can. Whether that was the cause is unknown, since I gave the machines back without the checker's evidence. |

Judging took 18 minutes and 24.7 GB. At this size its budget covers only three of the counts that were read under load.

## Why the last million cost more

The load took 48 minutes, not 30. Once only the big host was left, it ran at 27,000 repos a second for a minute or so, and then at 7,000 or fewer until the next five minutes began.
One node with 10M repos fell from 14,000 to 3,200 at the same point. The nodes' fixed costs were spread over fewer repos, and that is [the growth of 1.85](ten-million-repos.md) too, by all signs.

I suspected the window of downloads, and then the budget for exports. But 97% of the jobs that waited for a permit wanted one for `getRepoStatus`, of which the host allows 50 a second.
A scan of one store showed whose they were: all 948 were accounts that had been taken down from the start. Where the relay's list had named one before the directory did, its first host
counted as a move, after which a hidden account is asked about. Those jobs filled the window that the exports needed. A listing at full speed took half of their allowance, because a load
that uses under a quarter of a host's allowance did not count as one.

Both are fixed. They were not timed apart, or on separate machines.

| One node of 8 shared cores, one run each | CPU for the last million, against the cheapest | Repos a second near the end |
|---|---|---|
| 10M repos, before | 1.55 | 3,200 to 10,400 |
| 6M repos, after, with other changes of that day | 1.05 | 12,000 |

The store's depth cost little. In the large run, millions that met no such wait took 3.8 ms a repo at 18M, and 4.0 ms at 35M.

## Seen, and left alone

| Finding | Why it stays |
|---|---|
| Until the relays' lists were read, the big host got under 2% of the loads, as all hosts queue alike to ask a relay | A real one allows 50 exports a second, and it got about 180. |
| The export was read at 60,000 entries a second, and the big host's first listing at 28,000 rows | Neither set the load's end. That host allows 50,000 rows. |
| Looking for hosts that are short of keys took 12% of one node's CPU while the export was read | It is under half a core. |
| A question still holds a place among its host's downloads | It matters only where exports have a far higher limit than questions. |
| Three idle nodes with 30,000 hosts used 1.08 cores, without the faults of `scale/hosts` | The profile is flat: calls between nodes, Go's scheduler and the checker's own reads. |

## The two misses, at three million

`scale/customer` with 3M repos, at the full traffic and without the silent losses, ran once on three nodes of 8 cores, and got `ok`. The slowest node gave 503,000 identities in the fifth second after the cold restart,
and none of 23,234 lookups was needless. That settles neither miss. Each of these nodes holds every shard, where each of the 43 had to ask the others. And two needless lookups in 170,722 would give none here three times in four.
