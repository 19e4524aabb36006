# The final check: upgrades, old releases, the outside cases and fresh seeds

An independent, model-run check on six cores, which were crowded unless a run says otherwise. The programs were 54728e43 and 6def16cb, so **it came before the last changes**.
It found no loss of data and no wrong answer. It changed no code and no test.

## Upgrades from 886c3343

Three real nodes with Larkfeed and 8 shards, judged by `atsim run --untimed`. Beside its usual readers, users asked for counts, likers, searches and records about 80 times a second, and each answer was held against the truth.
`roll` and `big` have the steps of `scenarios/upgrade.toml`: a canary, a raise that is refused, the rollback, all nodes, a kill among mixed programs, and the raise.
`pair` first kills a node, and waits until status shows two voters in all eight shards. Those two then go through the canary, its rollback, a kill and the upgrade. The third returns on the new program before the raise.
`quiet` and `pinned` only restart each node and raise. None ran at 15,000 commits/s, and no backup was taken first.

| Run | Program | Records | Commits/s | Cores | Verdict | Claims judged | Longest lag | Reads after the raise |
|---|---|---|---|---|---|---|---|---|
| `roll` | 54728e43 | 339,000 | 300 | Starved: 0.4 for all nodes | Exact | 25,792 | **14.6 s** | **None within a second,** for over 40 s |
| `pair` | 54728e43 | 339,000 | 300 | Preferred to other work | Exact | 66,799 | 2.0 s | 12.5% late for 5 s, then none |
| `big` | 6def16cb | 1.1M | 600 | Shared | Exact | 63,187 | 1.1 s | **67 to 100% late or refused for 29 s** |
| `quiet` | 6def16cb | 1.1M | 600 | Six, to itself | Exact | 32,791 | 4.0 s | p99 up to 1.3 s for 9 s, from 0.06. At most 5.8% late. |
| `pinned` | 6def16cb | 1.1M | 600 | One a node, to itself | None | | | 77% late, falling to 16% over 21 s, then none |
| `pinned`, again | 6def16cb | 1.1M | 600 | One a node, shared | Exact | 19,024 | **9.0 s** | **60 to 100% late for 43 s,** from 12 to 23% before |

Late is over a second. The first `pinned` has no verdict because the checker deleted its data directories by mistake while it was being judged.

**Reads stay right while the index and Larkfeed's version 5 are built, but stay quick only with cores to spare.** In `big` the layers outside the index rose from 10 to about 280 on one node, and reads recovered as that fell to none.
So the suspect is that the build makes layers faster than the index takes them. That is not traced.

## Data, backups and cursors of the five releases

For each of f8c0463, 587801a, 137e834, 45b8896 and 886c3343, three nodes of that release loaded 100 repos under 30 commits/s. They served two consumers, and made a backup. All but the first also made one of changes.
One node was killed and two were stopped. All three started on 54728e43, and the cluster was raised to 7. The backup was then restored to one node, which was raised too.

After both, every export equalled its host's record by record (83,200 records), and the collections' sizes and 931 posts' likes were exact.
After the upgrade, each consumer went on from its old cursor, with every `since` and `prev` in order and nothing sent again.

After the restore, a cursor from before the backup went on for four releases. That of f8c0463 got `InvalidCursor`, then `Restored` with `replace=true`, and ended exact from `cursor=empty`. 886c3343 does the same.
The script's first run for f8c0463 waited for a `caught_up` that this release lacks. Its second did not follow `Restored` with `cursor=empty`, and so failed.

`internal/upgrades` passes on 6def16cb. Each release's `examples/languages`, Larkfeed and `cmd/larkfeed` pass `go vet` against 54728e43, as an outside module.
The examples' own tests pass too, but for the one that reads its release's manual, which was not copied. The old Python and TypeScript examples were not run.

## The outside cases

250 ran, about ten at a time, and 236 pass. The last six groups had 6def16cb, and the changes to the cases that are listed below.

| Group | Passes | The rest |
|---|---|---|
| `worst` | 25 of 26 | `history-2` was stopped after 25 of its 30 tries. It had found nothing in 190 kills. |
| `first` | 16 of 16 | |
| `answers` | 29 of 29 | |
| `orders` | 25 of 26 | `listed-2` is outdated. |
| `sync` | 28 of 30 | K06 and K29 fail, as on 886c3343. |
| `consumers` | 18 of 19 | `backup-4` cannot set its scene. |
| `connectors` | 17 of 19 | K115 and `sinks-7` are outdated. |
| `privacy` | 17 of 17 | |
| `relays` | 16 of 16 | |
| `cluster` | 12 of 13 | K14 fails, as on 886c3343. |
| `stops` | 10 of 13 | `quorum-10`, `quorum-12` and `record-4` are outdated. K120 and K121 pass. |
| `buckets` | 9 of 9 | |
| `network` | 6 of 6 | |
| `reports` | 7 of 7 | |
| `kept` | 1 of 4 | K132, K140 and `reads-18` are still open. |

Some of those passes needed a second run or a changed case:

| Cases | At first | Then |
|---|---|---|
| `disks-1`, `history-1` | Could not set their scenes in the crowd | Passed unchanged on 6def16cb, in a smaller crowd |
| `disks-2`, `disks-5` | Found no `*.blob` file | Passed when they damaged or deleted the largest `*.packs` file. `disks-6` and `disks-9` ran only so. |
| K12, K64, `listed-8` | Found their record in no table | Passed when they looked in `*.packs` too |
| K168 | The app lost its private key, and the log said so | Passed with `KeepPrivateKeys`, as the changelog advises |

Not run: `heavy`, which needs eight quiet cores, `slow` and `voters`.

## Fresh seeds

**702 of the 1,000 ended, and 9 of those failed.** They cover all 43 families, with 60 of `TestSeeds` and 57 of `TestUpgradeSeeds`. Seeds from 63100000 had 54728e43, and those from 63200000 had 6def16cb. None is fixed.

| Family | Seeds | What happens | Cause |
|---|---|---|---|
| `TestUnhiddenBacklogSeeds` | 63100500, 63100502, 63200502 | After `unhide`, four or five repos are fetched although their commits wait in the inbox. | Not traced. It is no regression: of eight seeds from 63100500, three fail now, and four on 886c3343 with today's test. The two whose machines were printed have syncs of 40 ms and a log of 256 KB. |
| `TestUpgradeSeeds` | 63101500, 63201010 | A snapshot folds 6 to 16 commits that the stream brought intact. The final state is exact. | Not traced, and not run again. Both had relay silences and power cuts, and in the second the relay's replay jumped. |
| `TestOverdueSeeds` | 63100501 | Five repos count as overdue after 20 s, in 10 runs of 10. | All the gaps of one shard were in repos that had been idle for a year, so `dateLoss` takes the loss to be a minute older. 886c3343 has that estimate too. |
| `TestOverdueSeeds` | 63200501 | `behind_seconds` is 205 after a restart, where 90 is true. | Not traced. A clock that is two minutes wrong would fit. |
| `TestOneNodeBehindSeeds` | 63100502 | A node that is only behind is found unfit: "it has stopped applying commits". It did so again in 1 run of 6. | Not traced. The changelog says that this no longer happens. |
| `TestAllNodesBehindSeeds` | 63200501 | One lead moves although all nodes are behind. | Not traced |
