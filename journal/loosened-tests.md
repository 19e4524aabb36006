# The loosened tests, read again

Several tests and checkers had been eased after they failed. A reviewer who made none of those changes read each, and asked whether it hid a fault of the product.
No strict form that was put back fails today. "Read" means that the verdict rests on the code and the earlier notes, with no new run.

## The reference network

`RefnetEveryAction` accepts a first load of a new account. That is right, since the PDS lists an account before it streams it. But a mirror that fetched every new account would have passed.
`RefnetANewAccountNeedsNoFetch` now puts the PDS behind a proxy that lists nothing and refuses exports, and demands two commits and no snapshot on the feed.
It fails when the mirror is made to ignore first commits. It counts no requests, since a mirror rightly asks for an export if the first commit is over two seconds late.
With the stream slowed to 250 bytes a second the mirror did ask, and the test still passed.

## The simulator's checker

| Change | Verdict |
|---|---|
| Search may leave out an odd post | **Too wide, and narrowed.** It covered posts with NUL or a false date, which are legal. The feed's check of bodies had the same excuse. Both now excuse only floats, bad UTF-8 and deep nesting. `SearchFindsPostsWithNULOrAFalseDate` holds the rule where the checker's searches would need luck. |
| A `#sync` may pass over any damaged empty commit | Kept (read). A damaged commit did not reach the stream intact and in order, and a `#sync` names no predecessor. No op may lie in the gap. |
| A `#sync` may pass over another before an identity event | Kept (read). It is still too wide by a change of handle. Only a revision of the same tree can be missed there. |
| An unreadable frame may be reported twice | Kept (read). The second report costs a sweep, where a missing one would lose commits. |
| No deletion in mid-listing where cursors are offsets | Kept (read). Such a listing skips a row for any reader. |
| Throughput is summed over 100 owners | Kept (read). The host's limit is still checked for each. |
| The judge of remote hosts runs a second ahead | Kept (read). A commit must still be the account's true next one, and its lag counts from its due time. Only five of the twenty or more "forged" commits were decoded, and no run of a billion records has ended with `ok`. |

## The audit

| Change | Verdict |
|---|---|
| A deleted account may read as deactivated until its purge | Kept. It is hidden on time, and a consumer that was told `deleted` on a relay's word would erase a live account. The purge must come by the end, but is not timed, so the audit could not have seen [a delayed one](bugs/announcement-delays-a-purge.md). |
| Wider bounds on counts while an account is hidden or has migrated | Kept (read). Counters follow a status in a later step. That step is held to the lag, and final counts are exact. A passing error smaller than the hidden accounts' records goes unseen. |
| `CursorLapsed` passes 30 s after an erasure | Kept. The consumer must still hold the erased account. |
| `CursorLapsed` passed on the first connection after a drop | **Wrong both ways, and replaced.** The mirror says `UnknownConsumer` there. The judge would have failed that, and passed a new consumer that lapsed. |
| `faults` lost its clone and its wipe | The drill's timeline has both. |

One rule was stricter than the docs. After an erasure Tap's events may come again under new ids, and the judge took such a repeat for an event out of order.
It now accepts the same event again once an erasure has been ordered. An event that it has not seen before must still be in order, and the sum must still be exact.

### After a restore

The judge fits [today's recovery](exact-after-a-restore.md) as far as its consumers go: each must be refused, is dropped, and starts from nothing. This was read, and no drill was run for it.

- No consumer of the audit uses `replace=true`, `cursor=empty` or `resume`, and none joins after the backup. Only the product's own tests hold those.
- A consumer that reads a snapshot again just as its repo is erased may lapse at once. The judge would fail that, as it waits 30 s. It was left so until a record shows it.
- The simulator's checker knows no restore, and no scenario makes one. Its consumer would retry a refused cursor until the run fails, so it cannot pass by mistake.

## Other tests

| Change | Verdict |
|---|---|
| `WriteExportNeverFinishesAWrongRepo` lets a record differ from its CID | Kept (read). The one caller computes each CID from the bytes, so a changed record changes the root. |
| `AFoldOutlivesItsCopy` covers two reads | It asserts by now that there are no more. |
| The withdrawn repo was halved, and the fold's writer is throttled | Kept (read). No assertion changed. The cause of the timeouts under the race detector is still only inferred. |
| Fewer clusters and scenarios run at once | Kept (read). No limit changed. It did hide refusals by a stalled host, which were [dealt with](host-budgets.md#a-host-that-stalls). Starved runs were not repeated. |
| One `FuzzDocument` run failed with no saved input | The cause is unknown. Another 725,000 inputs, aimed at the spellings of hosts and handles, found nothing. |
| Stale entries are excused after a lost cursor in the directory's export | Kept (read). The excuse covers only entries of the lost reading, until the new one has passed them. A key can be stale for that long, and the test does not bound it. |
| `closeSettled`, the finish time and the pages among zeros | Kept, by their notes alone: each waits for a state where it had guessed, or moved to a store that nothing merges. |

## Tests that the last round changed

| Change | Verdict |
|---|---|
| `ANodeThatWasDeadIsReadyOnlyWhenItsVotesAreBack` also goes on once the absent node has no vote anywhere | The same assertion. With 865fbbf undone, all four cases failed in both of two runs. Where the new condition ends the wait, a case of four nodes proves less. |
| `DamageIsToldFromATear` also removes a summary | Stricter, but its seeds draw other damage. The old draws were run on today's code, and pass. |
| `ATableIsCompactedOnceNothingNeedsItsDamagedBlock` moved from the store to the engine | As strict for repos (read): the same compaction must succeed, after a real repair, and the data must be whole. It shows nothing of a block that holds other rows. |

## After the evidence model, zones and 30,000 hosts

Two models that had written none of it read every changed test. They found one edit that hid a fault: a line added to the scene of `AnExportThatWasNotSearchedDoesNotClearAFormerHost`
let a retired key be adopted. That is fixed, and four other tests got their limits or checks back. **These are still looser than at 137e834:**

| Test | Then | Now | Why |
|---|---|---|---|
| Two stories of a tombstone that the logs lack | Purged in a second | Hidden at once, purged in six minutes | A document no longer overrules a log. |
| A passing tombstone at a quiet directory | Purged, and back in 10 minutes | With logs, never purged. Without, back in 70. | Ten minutes was tried, and broke `AFalseTombstoneIsUndoneAtADirectoryThatHasGoneQuiet`, which demands the hour. |
| `ADirectoryThatLags...` | 2 lookups | 6 | Without an export, an event is followed by a fixed series of lookups. |
| `AnyOrderOfEvidence`, `AnyHistory...`, `ARobbedAccount...` | 1 further lookup, and quiet after 10 minutes | 3, and after 30 | A changed DID is looked up again, to notice a removed operation. |
| The repair of a row that format 2 left at a thief's key | No prompt | A listed row | The scan at each change of lead is gone. |
| Questions to a host that answers in 4 s | 12,000 repos a cycle | 5,000 | The old rig answered a part of any size in 4 s. At most 64 questions are open. |
| Questions under a wrong clock; questions that pile up | 1 s; 10 requests/s | 11 s; 100 requests/s | Questions are now paced, and spend the host's allowance in the rig. |

The 12,000 repos and the 10 requests/s have since been put back, as the number of open questions now follows the host's fastest answer.
The wrong clock's test again wants an answer in the first second, but not all ten: at 10 requests/s and 550 ms each, no client can have those.

Since then `AnyHistory...` allows one further lookup again, plus exactly the looks that a change has scheduled. An event whose operation a log has dated costs 2 lookups, and only one with no log costs 6.
`small/hosts` still allows 500 needless lookups, but none that cannot have been queued at the load. For a while the judge excused those everywhere, without a bound.
A second reader saw that a mirror which looked up every repo would then pass, and 47c92493 took that back.

A simpler learner of rate limits passed only with nine tests eased, so [it was removed](one-procedure.md).

## After fitness, hosts' streams and the stricter rule for keys

Two models that had written none of it read the changed tests, up to bd4e93a. These are looser or narrower than at 08a799e:

| Test | What changed | Why |
|---|---|---|
| All of `engine`'s and `cluster`'s tests on the real clock | The timed checks of fitness are off | Busy cores made nodes unfit. Virtual time and real processes run the shipped margins. |
| `LeadsStayAwayFromALogThatHasBeenStalled`, replaced | Leads stay away for 5 s after a first stall, not 15 to 20 | The rest now grows fourfold at each relapse. |
| `LeadsLeaveADistantNode` | The node is far from its start | One that becomes slow is unfit, which virtual time tests. |
| Eight scenes in `actor`, and "a gap costs no lookup" | The directory has an export, is busy or at rest, or answers a lookup | Its silence no longer vouches for anything. |
| Larkfeed's `PageSaysWhenItIsLoadingOrNotLive` | Waits for `Live` | It is sampled once a second. |
| `verify`'s largest `seq` | 2^62, not 2^53 | Such sources are now read. |

## After timelines, bundles and the full wait for purges

A model that had written none of it read the changed tests. No edit was found to hide a fault. These are looser or narrower than at 993ec736:

| Test | What changed | Why |
|---|---|---|
| `RefnetEveryAction`, `ScenarioOnACluster`, `ScenarioDuringAnOutage` | A deleted account need only be hidden at first. The purge is demanded again, after a restart with a busy export. | The reference directory's export vouches for nothing, so the purge takes five minutes. |
| "A deletion in a gap, where the export is always empty" | Hidden at 15 s, and purged five minutes later | The rule of 5 s could purge an account that had moved. |
| `small/quiet`, one scene in `actor`, and every test that injects a deletion | The directory stays busy | The same. Only virtual time and the full `quiet` now purge at a silent directory. |
| Two bounds on a shard's layers in `store` | 76, not 56 | They use the product's constant, which was raised. |
| `ALoneNodeSaysWhatItCannotRepair` | Flips 20 places, not 7, and 13 must start, not 4. But the last eighth of the layers' table was left out until [the scrub could find it](scrub.md#blocks-that-no-scan-reads), and damage to the largest table may stop every start. | The tables' contents have changed. |
| `playRestores`, and the root's tests of cursors after a restore | A cursor that the backup has must now pass. One that lags, and was given out later, may pass or not. | That is the new behaviour, and each must still end exact. They missed [a second reading of a mark](bugs/what-timelines-missed.md). |
| `ASalvageOutlastsDamageOutsideRecords` | Two shards may lose their apps' rows | Only if the flipped block is shown to hold both. |
| `customer-billion`, `serve` | Lookups go to one node. 24,000 repos, not 34,000. | One link cannot carry more answers. `serve` is new since then, and takes less disk so. |
| ClickHouse's `failEachWrite` | Its `replace` has one op, not two | It now also has a return after a purge. |

Likes and reposts are now judged as accounts, as exactly as before. The other edits rename, move, aim damage by key, or add checks.

The audit demanded a refusal of every consumer after a restore. It now lets one go on that brings a cursor and holds no revision from after the backup's end, and then allows it no later refusal.
The reader made that change and the refnet tests' last step, so neither has had a second reader. No drill has been run with the new rule.

## Before the fourth release

A second reader compared the changed tests with their earlier forms, and found these looser. None hides a wrong record.

| Test | What it no longer checks |
|---|---|
| `TestFiftyAddressesOfOneServerShareItsLimit` | The first two minutes. Its old body stays as an expected failure. |
| The app of interop's Tap tests | A repeat that another client has overtaken |
| `TestAPassFitsItsStepsToTheDisk` | A rewrite that starts before Pebble has deleted the last one's inputs. A nearly full disk can meet that order. |
| `TestReadingBackwardsCostsFewMoreRequests` | The number of requests at a directory with no rate limit |
| The tests against the reference network | That a deleted account is purged after each action. It may pass as deactivated until the end. |
