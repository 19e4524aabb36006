# The last fixes (39947b2a)

An independent, model-run test of 6ecc6613, 448cb224, e209e1ad, 4b1004bf, eae1c7d7, 4d65e35e, 67d4f74e, 5659a4d6 and eb485a87. It ran the unchanged programs from `$BIN` against mocks on loopback, mostly on crowded cores.
The scripts need root, `unshare` and `ip`. A line with `BUG:` is the find. `lib.py`, `tap/` and `relay/` are earlier testers' harnesses; the new cases in those folders are `hurried.go` and `cached_test.go`.

Worst first: last-2, 4, 3, 1. None lost confirmed data.

## last-2: after one event is set aside, a slow app gets that repo's mends without end

- **Promise.** Tap's reference: an app has a minute for each event, and a mend comes "after a minute, and then every hour". New with 67d4f74e.
- **Trigger.** The app fails on one post until that is set aside, and 50 commits of the account wait behind it. The app takes 3 s over each, and acks all. The account then stays quiet. No fault.
- **Result.** Its records come again and again as mends, nearly one a second: 226 events for 50 commits in 300 s, with no slowing. The consumer says `following`.
- **How often.** 3 of 3: the channel, a webhook, and the default settings with 100 commits.
- **Control.** A quick app gets each event once, and one mend. The parent of 67d4f74e repeats nothing, though with this short log it lapses.
- **Cause,** by reading. `hurryLocked` sets mends aside after a second too, and their ack does not cancel the new doubt. `failing` lasts until the repo's queue is empty, and the mends keep it filled.
- **A fix,** untried. Clear `failing` at an ack for that repo, also of a hurried event. Or give a hurried mend the hour.
- **Command.** `tap/run.sh hurried`, with `CONTROL=1`, `VIA=webhook`, or `DEFAULTS=1 BEHIND=100 WATCH=660`.

## last-4: a given-up layout removes a working node, and stops the cluster

- **Promise.** VOTE-3, and the guide to recovery: a node that returns stays out of use, and may be left running. It takes a mistake first: an old disk was trusted.
- **Trigger.** A is down, and is removed. C is paused. A and an old disk of B are trusted, and take orders. C wakes.
- **Result.** A ends with "this node was removed from its cluster", at every start, and says to empty its directory. C ends as given up. No shard has a leader.
  Status says to start C, and C says "if a group waits for it, start it as it is", but it ends again. The other advice, `cluster recover`, was not carried out.
- **How often.** 5 of 8. It is no regression: 4 of 4 on the parent of 448cb224.
- **Controls.** C stays paused: 0 of 2. C is killed and started: 0 of 1. A is replaced after `--dead-after`, and not removed: 0 of 3.
- **Cause,** by reading. `adopt` takes any layout with a higher version, and `publish` stops a node that it lists as removed. e209e1ad outranks such a layout only afterwards.
- **A fix,** untried. At a trust that skips terms, let the layout's version skip ahead too, before the missing node can return.
- **Command.** `SHARDS=2 python3 given_up_layout.py remove --paused [--control]`

## last-3: a cached answer undoes a listed takedown

- **Promise.** ACC-3. This is what remains of waits-1.
- **Trigger.** An event shows an account. The relay takes it down, that event is lost, and the list is read within a minute of the first. The relay's `getRepoStatus` lags, and still says active.
- **Result.** The row hides the account, and the answer shows it again at once. It is served until the next reading of the list: 100 s here, where the list is tiny.
- **How often.** 3 of 3. **Control.** With no earlier event it is hidden after 7 s, and stays so (2 of 2).
- **Cause.** `justShown` in `DoubtsLifting` believes the answer, and no later check is planned.
- **A fix,** untried. Show it, but ask the relay again after `maxLag`.
- **Command.** `relay/run.sh TestCachedAnswerAfterRow`

## last-1: a note's time still dates an order, if it has a fraction

- **Promises.** ACC-16, ACC-17. This is what remains of harm-2.
- **Trigger.** As there, but the time is written as JavaScript does (`2026-12-01T09:30:00.000Z`), or Python (`2026-12-01 09:30:00.123456+00:00`).
- **Result.** The import of `untracked` or `blocked` exits with 0, and the account is still served. The report counts the line as passed over.
- **How often.** 2 of 2. **Control.** No fraction.
- **Cause.** `takeRow` looks only for a dot.
- **A fix,** untried. Demand the export's exact form, `Place.String()`. That still leaves a note in just that form.
- **Command.** `python3 dated_note.py [--control]`; `NOTE` sets the time.

## What held

| Tried | Result |
|---|---|
| harm-1, paused and killed; harm-2; harm-3 | Pass, one run each |
| waits-1 (9 cases), waits-2 (13), waits-4 (1), waits-5 (2) | Pass, but see the first lead |
| mends-tap-1 to 6 | Pass, one run each |
| `given_up_stays.py`, 2 runs | A given-up node ran on while needed, in one run also through a second `trust-disk`. No node showed a hidden or erased account in reads or a Jetstream replay. With all shards led, no listing called one active, and exports of exclusions had every order. |
| `churn.py`: busy, idle, and one replica | 184 kills, stops, pauses and wipes gave up no replica and stopped no cluster. The last 70 had 2,368 orders and 4,642 judged reads, and none was old. |
| `given_up_layout.py join` and `replace` | The cluster goes on, and keeps its orders. |

By reading, a sole voter's early read index cannot give up a sound replica, since `receive` drops the request until the leader is established.

**The upgrade from d3119853** (`scenarios/upgrade/run.sh scenarios/upgrade/small.toml`) kept every promise: 9,604 commits, 1,020 exports, a lag of at most 49 ms, and 183 ms under faults.
An earlier run, which shared its four cores with about twenty other cases, failed only the two limits of 2 s on lag, with 2.5 and 4.9 s.

## The changed tests

**ff5c7426 is slightly less strict,** for `.stages` only. The excuse is fair, and `sound` still checks every repo and audits. But:

- No case has to take the old path, so a fault in `mergesAway`'s match of files would excuse all seven unseen. With a log line added, 21 of 21 took it. Demand a least number, as `mustStart` does.
- The excuse does not ask whether the byte was in an index of pages, and it wins even if damage was reported.

**The successors of `stats_test.go` are not as strict,** though stricter in demanding exact waits. These were read, not mutated.

| Old test | As strict? |
|---|---|
| `AListingWaitsForAStreamHoweverFarBehind` | No, on purpose: a late stream gets six minutes. Its quiet stream and its wrong clock have rows. |
| `APausedNodeDoesNotTakeItsStreamForQuiet` | Yes. |
| `AListingWaitsForTheLateSourceOfSeveral` | No. The late part's own host has a row. No row has a timely or unheard host beside another part that is *late*: the new row has one that is away. |
| `CountersAreComparedOnlyWithTheirOwnHosts` | No. The rig still writes ages itself, so `noteLateness` sees no counter, and no row has a counter that the stream has passed. |

## Leads

- `TestSpareHangsUp/dud-again` waited 5m33s for a repair, once, where its three siblings took 21 to 33 s. The spare accepts each connection and closes it. That is within the ten minutes, but not the minute of eae1c7d7. Not traced.
- With a webhook, one failing identity event still got seven mends within a minute, before they stopped.
- After a trust with no bucket, shards of a cluster that still had leaderless ones gave no answer for 30 s.
- By reading, a hidden account's doubt is stored again every five minutes, for as long as it is hidden.
- Not run: a version that was raised in the time that trust gives up; a backup, the feed or Tap through a given-up node; two given-up nodes with a fault between their surveys; Tap's `chaos` case; these fixes at version 7.
