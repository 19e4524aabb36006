# Tap's mends (issue 70)

A new tester's trial of 3ff30f95 to 6f76d55e. Each find was last seen at 53c052bb, at cluster version 8.

Run a case as root with `BIN=<the programs' folder> ./run.sh CASE`. It exits 1 and prints `BUG:` on a find. `CONTROL=1` leaves the trigger out, and `VIA=webhook` replaces the channel.
Runs with a short `--feed-keep` only save time: an event is set aside after a quarter of it, or five minutes.

## mends-tap-1: a backfill's event that is set aside can be lost for good

- **Promise:** TAP-2, at least once; issue 70, item 1.
- **Trigger:** the app fails on a record of its backfill until that is set aside. The node is killed within 200 ms, and after the next save of acks. The window is narrow, so the script aims at it.
- **Result:** the record never comes again. The consumer says `following`, with no backlog.
- **How often:** 4 of 4. **Control:** with the kill 2 s later, the mend comes.
- **Cause:** until a doubt is stored, `places.before` keeps the saved position at `Log < at`. But all of a grant's events have the grant's `at`, and a position inside the grant has an earlier `Log` and a later `Loads`. So it passes the event. Other doubts survive that, since the next hub mends what is no create. This one is the event's only trace. Pin the run's `resume` slot too.
- **Command:** `./run.sh aside-lost`

## mends-tap-2: failing events are set aside one at a time, so a few of them lapse the consumer

- **Promise:** issue 70, item 3, and tap-8, which it was to settle.
- **Trigger:** one account writes several records on which the app fails, as a bot would. The app acks all else. No fault.
- **Result:** each waits for the one before, and then has its own five minutes. With the defaults, three of one commit first came at 2, 303 and 604 s. The saved position and the repo's deletes wait for them all. So a commit of 200 takes 17 hours, and an account that writes more than one in five minutes lapses the consumer in the end. With `--feed-keep 1m`, 12 gave 410 in about 65 s.
- **How often:** 3 of 3 lapsed, on the channel and with a webhook. **Control:** one such record.
- **Cause:** `setAsideLocked` counts from each run's own first sending. Nothing bounds how long a repo holds the position.
- **Command:** `./run.sh aside-in-turn`; with the defaults, to see the pace, `TIMEOUT=60 FEED_KEEP=0 POISON=3 WATCH=700`.

## mends-tap-3: one failing identity event breeds mends, which block its repo and lapse the consumer

- **Promise:** issue 70, items 3 and 4. The reference says that it is set aside after five minutes, and comes again after a minute and then every hour.
- **Trigger:** the app fails on one account's handle, as a unique column does. It acks all else. No fault.
- **Result:** every failed try logs a mend of its own. Each of those fails too, and holds the repo for five minutes. With the defaults and a webhook, a delete had not come after 420 s, when the run ended; about 30 tries would make that hours. With `--feed-keep` at 2 or 4 minutes the consumer lapsed.
- **How often:** 4 of 4, of which one on the channel. **Control:** the app fails on one post instead. The delete comes once that is set aside, and nothing lapses (2 of 2).
- **Cause:** `doubtLocked` sets `Undone` for each copy of an identity event, and nothing merges the doubts of one account.
- **Command:** `VIA=webhook FEED_KEEP=120 TIMEOUT=5 WATCH=260 DELETE_AT=45 ./run.sh failed-identity`; with `VIA=webhook` alone for the defaults.

## mends-tap-4: mends send the records of hidden accounts

- **Promise:** ACC-1, ACC-9 and ACC-12: kept, but not served. Only a webhook's queue from before is excepted.
- **Trigger:** a plain restart. Soon after it an account edits a post, and is then taken down, deactivated or hidden by `hide`.
- **Result:** half a minute after the app was told `takendown` (a minute with the default timeout), it gets the post's content under a new id, with no status after it. An account that had been deleted and was back comes with its whole repo. The app has seen all this before, but one that removes content at a takedown gets it back. Version 7 repeats it too.
- **How often:** 4 of 4: channel, webhook and version 7. **Control:** no restart.
- **Cause:** `takeMend` does not ask whether the repo is readable. Such a mend would have to wait until the account is shown again, or the exception be written down.
- **Command:** `./run.sh mend-of-hidden`

## mends-tap-5: a late ack does not mend a handle

- **Promise:** the reference: "If you take longer, still ack it on the same connection, which calls for a mend"; TAP-6; tap-5.
- **Trigger:** the app takes over two timeouts for an account's first identity event, which has `handle.invalid`, and then acks on the same connection.
- **Result:** it ends with `handle.invalid` in place of the verified handle.
- **How often:** 3 of 3. **Control:** it takes 50 s of a 30 s timeout, which the second copy's mend covers.
- **Cause:** `ledger.report` sets `Undone` only after a fault, and `mendIdentity` takes `Sum == 0` as still true.
- **Command:** `./run.sh late-handle`

## mends-tap-6: erasures put off the setting aside of a failing event

- **Promise:** issue 70, item 3; tap-8.
- **Trigger:** one failing event, while the operator erases other accounts more often than an event is set aside.
- **Result:** it is set aside late or never, and the consumer can lapse.
- **How often:** it lapsed in 1 of 2 runs, on the channel, so the lapse is **not repeated**. In the other, with a webhook, the mend came after 174 s in place of about 85, and the consumer was 129 s behind at the end. **Control:** the same without `ERASE`. It also passes if the erasures take effect further apart than the time to set aside.
- **Cause:** an erasure has the logs read again, and the new queue begins `since` and `strikes` anew. By the code, so does each move.
- **Command:** `POISON=1 ERASE=1 FEED_KEEP=200 WATCH=300 ./run.sh aside-in-turn`

## What held

`./run.sh chaos` has three nodes and 60 accounts, which rewrite a few paths, change status and handle, are deleted and return, and need repairs. The app takes up to 27 s of a 30 s timeout, also after its connection has ended, and compares no `rev`.
It checks the final records, statuses and (in eight runs) verified handles; that an id names one event; the order of first arrival, unless there are erasures; and that each event, mends included, is true at its `rev`.

All 11 runs that ended passed, with about 110,000 events, under kills, stops, broken connections, failing handlers, erasures, and pauses and cuts of up to 42 s. `FAULTS=kill,term,pause,cut,drop,raise` and `WITH=delete,fail,erase` choose those.

| Client | Version 8 | Version 7 (`LAST_BIN`, from 4dd160dd) |
|---|---|---|
| Own, on the channel | 3 | 2 |
| Webhook | 2 | 2, one raised midway |
| `@atproto/tap` 0.3.12 (`VIA=npm SLOW=3`) | 1 | 1 |

A twelfth run was void: the tester's shell sent a paused node SIGHUP.

**Not tried:** indigo's client, since the served version has only `cmd/tap` and no client package; the five seconds of item 4, since the machine was overloaded; mixed releases under load; more than three shards.

## The changed tests

These were read, not run or mutated.

| Old test | Successor | As strict? |
|---|---|---|
| `AnEventThatWentOutTwiceHoldsOnlyItsRecord` | `NothingWaitsForASecondCopy…` | Stricter on order. It compacts the mends, so it does not count them. |
| `AHeldEventKeepsTheSavedPositionForTheNextHub` | None directly | **No.** Only the random test has a move before a doubt is stored. Its rig works out the pin by itself (`rig.sweep`), not by `places.before`, and its consumer has no grant. That hides mends-tap-1. |
| `NewReadingsMakeNoHoldLonger` | None | **No.** Nothing checks that repeated readings do not put a mend off. Compare mends-tap-6. |
| `NewReadingsRepeatNothingThatHasPassedAHeldEvent` | None | Its subject is gone at 8. At 7, nothing bounds the repeats of new readings. |
| `AnAccountsDeletionComesAgain…BeforeItsReturn` | `AnAccountsDeletionComesAtOnceAndAgain`, `AnAccountThatIsBackComesWhole…` | **Not quite.** Neither has a doubted create, a deletion and a return together. Only the random test does. |
| `AReturnWaitsOneHoldAfterAMove`, `ADeletionThatWentOutTwiceHoldsItsWholeRepo` | `AnAccountThatIsBackComesWhole…` | **No.** It looks only at the last two events, and does not require that the queue settles. |
| `ADeletionComesTwiceAfterAMoveThoughTheLogHasNothingElse…` | None directly | **No.** The successor's log has the create as well. |
| `AStatusThatWentOutTwice…` | `AnOldStatusIsMended` | Yes, but for `slices.Compact`, which would hide the duplicates of mends-tap-3. |
| `AHoldRunsFromWhenTheLastCopyHasBeenWritten` | `ADoubtRunsFrom…` | Wider, with four causes and both versions. It reads only the first event at the end. |
| `WhatWaitsForAHoldLeavesRoom…` | None | Its subject is gone. Version 7's overflow (`whole`, `replays`) has only the random test. |
| `NoShardIsReadWhileThereAreTooManyHolds` | `NoShardIsReadWhileTooManyDoubts…` | Yes. |
| `ARequestThatFailedHoldsItsRecord…` | `ARequestThatFailedIsDoubted…` | Nearly. The last delete is fetched after the run, so its time is not checked. |
| `ClientsThatKeepToTheHoldEndExact` | `TheAppEndsExactAndGetsEachRepoInOrder` | Stricter on order, ids and status. But it has one shard for two, 60 seeds for each mode for 200, and none of the old history's hand-made snapshots. |
| `AHoldFollowsTheTimeout…` | None | **No.** The 30 s floor and version 7's quarter of the log have no direct test. |
| `AClientThatCannotParseAFloat…` | `AFloatComesWhole…` | Yes, for the rule that float-1 asked for. |
| `AWebhookGetsFloatsUnless…` | The same | Yes, with one more case and one more minute. That case gives the bytes first and the whole event after, under one id, so an app that drops repeats keeps only the bytes. |
| `NoRequestIsWrittenOnceTheLeaseHasEnded` | The same | It takes any error now, but still fails if the request arrives. Acceptable. |
| `queue_test.go` | The same | Stricter, as two waits are gone. `places.before` is called only with `unpinned`, so its new argument has no test there. |
| `owed_test.go` | The same | Yes. But its rig is at version 7, so the random tests of handles never run with stored doubts. |
| `pacer_test.go`, `unwritten_test.go`; virtual `outlets`, `taphandles`, `webhook` | The same | Yes: wiring and a new name. |
| virtual `SlowTapChild` | The same | Stricter: order, and four more seeds. |
| audit `OnlyAHeldEventIsPassed…` | "channel goes back" | Yes. `channel.go` is as it was before 743fbce0. |
| audit `OnlyAnErasureLets…` | The same | Stricter. |

## Leads

- A webhook's outage with 5xx stores a doubt for each failed request. By mends-tap-3's cause, an account that was deleted and is back would come whole once for each.
- An account that is untracked and tracked again, and not yet loaded, may get a mend `deleted` (`!p.loaded`). One that stays untracked gets none, even for a delete that was set aside.
- A returned account whose load is withheld gets no wipe (`!holds`), so a late create of its first life may stay.
- A mend of a status waits for its handle's check, up to a minute if DNS is silent.
- A mend that is set aside waits an hour, even if it is a delete and the app has long recovered.
- `doubts.go` names `journal/tap-mends.md`, which was not in the tree, and `docs/known-issues.md` still told of holds at 27eb31b8.
