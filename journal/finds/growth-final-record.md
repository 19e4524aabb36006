# Finds: the last recorded runs of the sixth release

Made by a checker who wrote none of the product's code before these runs, with the recorder of [growth-record.md](growth-record.md). `growth-record.patch` has the corrections below.
Each run has 8 shards, 132 repos and those born meanwhile, 40 commits/s, orders, readers, ten consumers and 90 s of unseeded random faults. Three ran at a time on six cores of a busy machine, **so the times say nothing about the product.**

There were 30 runs: 27 with two faults at a time, and three with one. **None lost a write, or gave a wrong count.** One gave a wrong status (record-7, fixed), and one a record that should have been hidden (record-8, fixed).
The two in which a wipe met a reboot at the same moment needed `trust-disk`, by design. No other needed an operator.

## The promises, and which were checked

"New" means since 886c3343. P1 to P6 are those of `docs/guarantees.md`. The brief's four are P1 to P4.

| Promise | New | Checked in the records |
|---|---|---|
| P1: a change is whole, also to readers | | Yes: exports, listings, paired collections and counts. Not the sinks. |
| P2: order, with nothing skipped, repeated or forged | | Yes, in five feeds that last and many that begin during faults |
| P3: every repo matches its host | | Only for announced changes and gaps, a minute after the last fault |
| P4: five seconds at 15,000 commits/s | | **No.** The runs have 40 a second. |
| P5: a fault changes no answer, and what was seen is never lost | | Yes, for each read and order |
| P5: two healthy copies of three keep running, and a wipe may overlap a restart | Yes | That no operator is needed. The five seconds are in the group `voters`. |
| P5: one old or copied disk loses nothing | Yes | Old disks, with each kind of seal. Copies that run are in `clone-1` and `clone-2`. |
| P5: an answer is whole, or says that it is not | The reasons `takedowns` and `labels` | Only `unloaded`, while a repo that Jetstream has named is not yet fetched |
| P6: rate limits | Slow hosts | Four quick hosts, and `--host-limit` |
| Side-loaded packs and stages, and the node's index | Yes | Through every read, with loads and repairs during the faults |
| `Count`, `Best` and `Without` | Yes | Through Larkfeed's `hits`, its buckets and `sort=top`, with phrases and `-word`. Not `from:`, `lang:` or dates. |
| Daily active accounts | Yes | Yes |
| `Repos`, `GetRecords` and `RecordLists` | Yes | Each item, in the runs with a count of side-loads. Not `Handles` or `ScanEach`. |
| A record has one first-seen time, and none if it came in a load | Yes | In all feeds and batches. Not in exports or PostgreSQL. |
| Tap holds a record's next event after a repeat | Yes | That the client ends exact |
| Jetstream sends deletes from before a first load | Yes | Yes |
| `staleness.live` | Its three fixes | Yes |
| Current Parquet files, `AppConfig.Collections`, `KeepPrivateKeys`, refused records, floats, `GET /v1/partial` | Yes | No |
| Backups, restores, recoveries, upgrades, labels, handles, webhooks, passwords, damaged or full disks, erasure from the disks | | No |

## The runs

The `a` runs have the earlier workload and reads, with repos of 2,500 records. Those compress to about 64 KB, so they were seldom side-loaded, if ever: b01 to b03 had only 12 side-loads each.
From b04 on each record has 48 random bytes, and the large repos have 1,800 records. In all `b` and `c` runs a large repo is first met every 7 s. From b04 on, one in three has 4 MB.
A count of side-loads marks the runs of Larkfeed with one more route, for batches, and one more line of log. The others ran the unchanged program.
The `c` runs have 7be05188 with the fix of record-7.
`-overlap 1` means one fault at a time. `forget` is the worst case for an old disk.

| Run | Build | Nodes | Settings | Commits | Faults | Side-loads | Flags |
|---|---|---|---|---|---|---|---|
| a01 | 54728e43 | 3 |  | 3,311 | 2 cut, 7 kill, 1 longcut, 2 longpause, 1 old, 1 term, 1 wipe |  | none |
| a02 | 54728e43 | 4 |  | 3,301 | 6 cut, 4 drain, 2 kill, 2 old, 2 pause, 2 reboot, 3 rebootall, 2 split |  | none |
| a03 | 54728e43 | 3 | `-power` | 3,291 | 1 cut, 5 kill, 1 old, 2 pause, 6 power, 5 powerall |  | none |
| a04 | 54728e43 | 6 | `-zones 3` | 3,245 | 3 cut, 3 kill, 2 old, 8 pause, 3 term, 1 wipe, 5 zone |  | none |
| a05 | 54728e43 | 5 | `--replicas=5` | 3,355 | 2 kill, 1 longcut, 1 old, 2 oneway, 2 reboot, 4 split, 3 term, 1 wipe |  | none |
| a06 | 54728e43 | 3 |  | 3,305 | 2 cut, 3 kill, 4 longcut, 5 reboot, 1 term, 1 wipereboot |  | **`trust-disk`** (record-5) |
| b01 | 54728e43 | 3 |  | 3,403 | 2 cut, 1 kill, 1 killall, 2 longcut, 1 old, 4 pause, 2 term, 2 wipe | 12 | first loads, CBOR |
| b02 | 54728e43 | 3 | `-power` | 3,297 | 7 cut, 2 kill, 1 old, 2 pause, 6 power, 2 powerall | 12 | first loads, CBOR |
| b03 | 54728e43 | 4 |  | 3,372 | 2 cut, 4 drain, 5 kill, 4 old, 1 pause, 3 term, 2 wipe | 12 | first loads, CBOR |
| b04 | 54728e43 | 3 | `-overlap 1` | 3,300 | 4 kill, 1 old, 4 reboot, 1 term, 1 wipe |  | none |
| b05 | 54728e43 | 5 | `-power --replicas=5` | 3,440 | 5 cut, 3 kill, 5 old, 7 power, 1 wipe | 155 | none |
| b06 | 54728e43 | 3 | `--dead-after=10s` | 3,360 | 2 kill, 3 longcut, 1 longpause, 1 old, 3 oneway, 3 term |  | none |
| b07 | 0108f568 | 6 | `-zones 3` | 3,350 | 3 kill, 2 old, 1 reboot, 5 term, 11 zone | 106 | none |
| b08 | 0108f568 | 4 | `-power` | 3,259 | 2 drain, 4 kill, 2 pause, 5 power, 4 powerall, 9 split |  | none |
| b09 | 0108f568 | 3 | `-overlap 1` | 3,395 | 4 forget |  | CORE-15 |
| b10 | 0108f568 | 3 |  | 3,376 | 4 cut, 5 kill, 4 old, 2 oneway, 5 reboot, 3 rebootall | 131 | none |
| b11 | 0108f568 | 5 |  | 3,449 | 5 cut, 1 kill, 1 pause, 4 split, 2 term, 1 wipe |  | none |
| b12 | 0108f568 | 3 | `-power` | 3,307 | 6 cut, 3 kill, 1 old, 3 power, 2 wipe | 59 | none |
| b13 | 0108f568 | 6 | `-zones 3 --dead-after=10s` | 3,251 | 2 kill, 3 longpause, 1 old, 5 term, 1 wipe, 3 zone |  | none |
| b14 | 0108f568 | 3 |  | 3,471 | 4 deaf, 1 drain, 4 kill, 3 mute, 1 old, 1 pair, 2 stutter, 2 term | 152 | none |
| b15 | 0108f568 | 4 |  | 3,480 | 7 cut, 4 kill, 7 reboot, 1 wipereboot |  | **`trust-disk`** (record-5); FEED-7 |
| b16 | 1e1a1080 | 4 | `-power -overlap 1` | 3,270 | 5 cut, 3 kill, 1 old, 1 power | 180 | FEED-17, RATE-8 |
| b17 | 1e1a1080 | 4 |  | 3,321 | 4 cut, 6 kill, 1 killall, 9 longdrain, 1 remove, 6 term | 160 | none |
| b18 | 1e1a1080 | 5 | `--replicas=5` | 3,352 | 1 kill, 5 longcut, 3 old, 4 reboot |  | none |
| b19 | 1e1a1080 | 3 | `-backlog` | 3,434 | 2 cut, 4 kill, 5 old, 2 pause, 5 term, 1 wipe | 106 | **`live`** (record-7) |
| b20 | 1e1a1080 | 3 | `-power` | 3,393 | 6 kill, 2 old, 5 oneway, 2 power, 5 powerall |  | none |
| b21 | 1e1a1080 | 4 | `-collections` | 3,336 | 5 cut, 3 kill, 4 pause, 2 term, 3 wipe | 301 | SEEN-3 |
| c01 | 7be05188+ | 3 | `-backlog` | 3,473 | 5 cut, 3 kill, 3 old, 3 pause, 2 term | 182 | **JET-4** (record-8) |
| c02 | 7be05188+ | 5 | `-power` | 3,393 | 5 cut, 5 kill, 2 old, 5 power, 4 powerall, 2 split | 114 | none |
| c03 | 7be05188+ | 4 |  | 3,262 | 3 cut, 10 drain, 4 kill, 1 killall, 4 pause, 1 term, 1 wipe |  | none |

## Each flag

| Flag | Cause | State |
|---|---|---|
| record-5 | The product's, by design: a wipe beside a reboot. Status advised `trust-disk`, which cured it. No read or order was lost. Tap, Jetstream and the consumer without a cursor were then told of a possible loss, as the manual says, so the checker flags those too. | Open. We see no safe rule either: only a witness outside the three disks could tell the two cases of `../sealed-starts.md` apart. |
| record-7 | The product's. **`live` was true from 28 to 42 s after the last event anywhere.** A host that had been hidden had its own stream read again from an old cursor, and each replayed commit counted as a flow of events. No repo was behind. | Fixed: only a commit that is on time counts (`TestAHostsReplayIsNoFlowOfEvents`, which failed before). The cause is from the record's times and the code. |
| record-8 | The product's. **A Jetstream replay sent one record of an account whose host was hidden.** The account had been untracked and tracked again, and was not loaded yet. The host was hidden, and a client that connected 1 s after the confirmation got a create from before the purge. Reads said "not loaded" until the account's next commit, 6 s later, made it `blocked`. | Fixed afterwards. A host's hiding does not reach a repo without a copy, so `takeNews` now leaves out a purged repo's records until it is loaded again (`TestAReplayLeavesOutRecordsFromBeforeAPurgeUntilTheAccountIsLoadedAgain`). No recorded run has had the fix. |
| FEED-17 | `untrack` returns once reads refuse the account, and its purge is logged when it has been prepared, here 1.2 s later. A consumer that connected in between was `caught_up` and still had the records. It got the purge next. | No promise gives a time for that. It is now a note for 5 s after `untrack` or `erase`, and still a bug after `hide`. |
| RATE-8 | 16 requests arrived in 4.75 s. Counted back along the even pace of 0.342 s, the first was due 0.43 s before it arrived, and the second 0.16 s. | A delay between a permit and the host, on crowded cores. No host had to refuse a request in any run. |
| First loads | The checker's. It took a Jetstream delete from before a first load as proof that the repo was loaded. | Mended, and the records then pass |
| CBOR | The recorder's. Its route for batches gave records as bytes. | Mended from b07 on. Before that only the CIDs are judged. |
| CORE-15 | The checker's. It took repos that their first commit had loaded for unloaded, since nothing had fetched them. | Mended, and the record then passes |
| FEED-7 | The checker's. A new repo came to a filtered consumer as a snapshot, which was empty and so not sent. Its commits had made one follow and deleted it. | Mended, and the record then has only record-5's flags |
| SEEN-3 | The checker's. Records of a collection that was dropped and fetched again have no first-seen time. | Mended, and the record then passes |

Three notes break no promise:

- Jetstream can send an older revision after a newer on one connection. Deletes from before a first load may follow it, and one replay each in b11 and c02 repeated a few events. Only b11's was read.
- An idle client of Jetstream's second protocol that reconnected every 3 s was in the end sent a minute's events again each time, up to 65,000. Each repeat takes new numbers.
- One ranking of a few thousand posts in b17 said `cutShort`. `Best` stops after a few seconds, but that record was not kept, so the cause is a guess.

## Corrections to the recorder

- With `-power`, an old disk's copy is synced, and a power cut deletes the node's seal.
- The exemption for a hidden host is narrow. An event may be missing only if its account was hidden before the client had a later change of it. Hidden accounts are now judged too.
- The new checks find planted mistakes: a count of hits, likes, accounts or records that is one too high, a time that is a microsecond off, and a missing `partial`.
  Of 27 commits of the hidden host that were taken out of one client's record, 6 were flagged as missed, and 6 repos as ending wrong. That host is hidden for much of a run, so the exemption is still wide there.

## The group `voters`

The seven cases, K120 and K121 passed five times running on f10921fd, in their original form, two at a time on six cores. Those were otherwise idle, but for short tests and checks, and a build beside the last `clone-1`. There was no other try.
`scenarios/zones.toml` and an upgrade were not part of this check.
