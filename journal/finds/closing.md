# The final check (08242839)

Each run's command and output are in `closing/NAME.txt` (`h/v` is `verify/checker`; `h/ops/checker` has the one-at-a-time patch). Seeds were fresh. The cores were overloaded, so lag is not judged.

## Recorded runs
| Run | Nodes | Commits | Faults | Result |
|---|---|---|---|---|
| d, one fault at a time | 3 | 9,593 | 29 | passed |
| up1 to up4, live upgrades from 45b8896 | 3, 4 | 40,435 | 117 | all passed, with going back and the raise |
| b, two at a time | 5 | 7,984 | 25 | **failed**: RATE-8 only |
| a, c, e, two at a time | 3, 4, 6 | 26,321 | 84 | **failed**: shards stopped until `trust-disk` |

No run showed a lost confirmed write or a wrong record.
In a, c and e a node restarted and another was then wiped (K122). One or two shards had no leader for 4 to 6 minutes. After `trust-disk` all were balanced within 8 s.
Their FEED-4, TAP-5 and JET flags fit that order's documented effects (only the first three of each were read). None of the three settled: the accounts looked at were still hidden or untracked, probably by orders that the stall left undone. e's checker was cut off by the time limit after it had printed.

## closing-1. Status can omit that a restarted node waits
- **Promises:** VOTE-3; recovery.md, "A restarted node waits for a lost one".
- **Trigger:** X is paused or cut off, Y restarts meanwhile, and Z is wiped (3 s later in c; 20 s later, 2 s after X's return, in a).
- **Got:** with all nodes up, only "2 of 8 shards have no leader" and "Y has 2 copies that are catching up". Nothing names the wait or `trust-disk`, which cured it.
- **How often:** a and c. e printed the right line. No script of its own, no control, not tried on 45b8896.
- **Cause:** not traced. `status` (`cluster/status.go`) needs `Awaited` to name a node that is down.

## Flags that were not traced
- **RATE-8:** 16 or 17 requests in 4.75 s under `--host-limit` 15/5s (b, c). Overload may have bunched them.
- **ACC-9, "a commit is applied while hidden":** 4 in a, 36 in e. Those printed are of newborn accounts, a second after `trust-disk`.
- Notes: up1 served a big repo 40 s behind; up3's last status counted 8,052 records for 8,039; Tap's older revisions after newer, as in earlier runs.

## Earlier finds
- **audit-6:** `purged-replay` passed on one and three nodes; `cold-tails` without and with faults (200 replays). ecdd9870 fails `purged-replay`. (A first try at that control did not start: its programs were gone.)
- **sinks-9:** passed 2 of 2, with `SILENT=1`, and its control. 45b8896 fails.
- Also passed: verify-1, verify-2 (3 of 3), verify-3, sinks-10, `slow-clients`.

## Second reading of ecdd9870..08242839
No change to an existing test drops an assertion.
- `untrackedreplay`: stricter. `sink`, `plan`, `lingering`, `relaywords`, `returns`, `losses`: additions only.
- `views`: as strict. The new `COLUMNS` pattern does not trip its `NotRegexp`, but the rewrite makes the fallback run.
- `salvagestale`: still exact, but reversed on purpose: hidden repos are no longer filled. recovery.md says so.
- `copied_linux`, `damagedlisting`: the same assertions, but they no longer restart before the pledge or the listing is saved.
- `feed/crowd`: the same assertions, but narrower: only at version 6. Before the raise, new readers behind the head go to replicas again.

No definite mistake in the product changes. Leads, by reading only:
- `ReadTail` takes a version 6 header without `Hidden` for "nothing hidden", so audit-6 may remain for a purge that spans the raise.
- In the same range, P5 in guarantees.md lost its exception for a wrong record with a good checksum, which known-issues.md still lists.
