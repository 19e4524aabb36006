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
