# Open leads

`finds/` has the reports of independent, model-run tests, and their scripts. `bugs/` has each fix, attempt or argument. [Known issues](../docs/known-issues.md) names the open bugs' tests.

## Open, worst first

- **Lost or wrong, with a fix left to try:** retest-3 to 8 (`bugs/open-marks-and-salvages.md`), outlets-4 and 6, K104, K179, K182, K103, K107, K105 and mends-8, and a sweep beside an unlisted backup. For retest-8, see whether a recovered shard lacks `Excluded`.
- **Caused by a fix that stays, since the old bug was worse:** retest-3 and 6, Tap's repeats of over 1 MB, and the private keys that a return brings back (the rest of mends-5 and verify-4).
- **Fixed in part:** K106, K114, K127, K133, K151, K178, K211. K118 has no false verdicts now, but **its case still fails** scaled down.
- **An attempt failed:** K120, K169, K175, K191.
- **Argued, with no code tried:** K119, K121, K122, K126, K134, K136, K140, K142, K161, K162, K164, K165, K183, ledger-1 for an idle account.
- **Untraced:** K144 to K149, K196, and parts of K188, K190, K192 and K195. Hosts: K132, K150, K152 to K157, L13.
- **No expected-failure test:** retest-8, closing-1, mends-8, K105, K114's rest, K118's lag, K133's rest, K136, K140, K183, over two million early tracks, a rollback that forgets an accepted loss, a backup under a slow clock, and seed 4419169.

## The last check

| Check | On | Result |
|---|---|---|
| Every group but `heavy`, on a full machine | ecdd9870 | 234 of 246 pass. K06, K14, K29, K104, K120, K120-record, K121, K132, K140 and reads-18 show their open bugs. outside-4 showed a new one, and passes since. backup-4 cannot set its scene (`bugs/erasure-drops-the-backlogs-of-format-1.md`). |
| Seeds 4419000 to 4419999 | The last product code | 999 pass. In 4419169 a host refused one `subscribeRepos`. Six repeats passed, and it is untraced. |
| Recorded faults, and an upgrade | The same | Four upgrades and a run with single faults pass. **All four runs with overlapping faults fail:** K122, a status that omits `trust-disk` (closing-1), and untraced flags on ACC-9 and RATE-8. None showed a lost write or a wrong record. See `finds/closing.md`. |
| The demo from a clean clone; four releases' example apps compile | The same | Pass |
| What the fixes cost | | `cost-of-the-fixes-since-the-fourth-release.md` |

`heavy` ran once, on the last code: overload-1 passes, overload-3 passes, K118 fails.

**Not run:** the drill and `zones.toml` at full load; a record at full load; `go test` on two cores; the sink on a long-term release of ClickHouse.

## Fixed, but given no half hour by a new tester

Everything after ecdd9870. Also fitness, disks' reserves, format 1's backlogs, format 2's returns, damage to packs and to a replica's own row, and a recovery on a wrong clock.
The tests of rescue-7 to 10, audit-2, 4 and 5, standstills, the 2 s stall and ClickHouse's `default` were never seen failing without their fix.

## Leads

- Random node faults left a Tap app with four deleted posts, which may be the harness's doing. One run with a backlog raised flags on Jetstream and rankings that were not traced.
- A lifted takedown lingers for five minutes after a restore. One moved and deleted account fails apps' reads for minutes after a recovery.
- Retractions come up to 47 s late while a history is read again. `live` was true after 21 silent seconds. Jumping clocks misorder search.
- With `--replicas 1`, a volume's snapshot serves old data once a peer answers.
- By reading: `restore.presents` and some optional fields of backups and of `hosts.report` are used before the raise. A flood of `/restartz` counts against everybody's sockets. Crowds with the password can starve the sinks. A stale `Top` has no `partial`.
- `TestZoneSeeds` needs `trust-disk` for five copies, which the last release did not. Two waits of `TestARestoreKeepsWhatTheMirrorLastKnew` and one of `TestLatestOrderSeeds` gained 5 s, since they raced timers of the product.
