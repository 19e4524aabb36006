# Open leads

Only restore-2, K137 and the seeds of K184 are fixed. Every other known bug is open, and most have no expected-failure test.

## Fixes that are written, but not applied

Apply each with `git am -3`, renew the pins, and delete the patch. None has had the full CI, a second reader or a tester.

| In `unlanded/` | For | Still to do |
|---|---|---|
| `voters.patch` | K110, quorum-2 | It changes the plan of `TestZoneSeeds` for five copies, which somebody else must check. With two of five out, a restart now waits. |
| `recovery.patch` | quorum-1, 5, 7 and 9 | Changelog. A fork from a copy does not read that copy through first. |
| `reads.patch` | reads-1, 2 and 3 | Rerun the cases. Changelog. |
| `orders.patch` | restore-1, quorum-4 | Its cases passed. One of its tests fails in its set-up, and the other passes without the fix. It widens K129, and changes `TestALiftHoldsOrIsRefused`. |

`accounts.patch` (use `git apply`) is a draft for reads-4, K112 and streams-1, 2 and 7. It fixes the last three only in part, and breaks `TestAHostsDeletionWaitsWhileTheAccountMayHaveMoved`.
streams-2 needs stored evidence that the present host has had the account.

## New finds

`finds/` has the reports of independent, model-run tests, and their scripts in `cases.tar.gz`. The worst are operator-1 (a restart erases accounts that were let back in),
t-record-1 and 2 (bans are forgotten), t-record-8 (a wrong clock destroys the change log), t-clients-1 and operator-2.

## Leads

- Fixtures of versions 4 and 5 are missing. Write them in a checkout of 45b8896, with `-write-format`, and `machine.Machine.Versions` for version 4.
- The changelog's tests now run seeds 1 to 12. Whether those catch the review's planted faults is unchecked. No fresh seeds were run, and some tests still take bytes from `crypto/rand`.
- The sweep can still harm an older backup that is missing from both listings at once, if it builds on expired ones. A manifest that names its predecessors would close that. Listings that are over 30 s late stop all expiry.
- The tests of the sweep and the webhook were not run against the old code. `TestRequestsOfAFrozenNodeAreNotRefused` still only calls its mock.
- K160's variant looks to the node just like history-4, which must serve: the same disk, flags and messages. (Argued, not modelled.)
- K120: if A and C may go on without B, then A on an old disk with B cut off looks like a plain restart, and forks. (Argued, not modelled.)
- sinks-1: in the feed's `noteErasures`, reset the count when a tail has another `LastLoss`. Skipped wipes: let a recovery raise the count of erasures. Both are untried.
- `reads.patch`: its four cases passed, but it is unlinted, and no test of `engine` or `virtual` ran. `TestAHistoryOfLongLabelsIsKept` passes without the fix; try subjects of 8,192 bytes. Hidden hosts still go in one unbounded entry. Can a real host be named like `store.SeedHost`?
- `recovery.patch`: its cases passed. The fork's test had its fork point changed, which needs a second reader. The process that ended in quorum-1 was probably a Raft panic, which the patch fixes.
- `voters.patch` also eases `TestVotesLeaveANodeThatIsAwayAndReturnWithIt`, which needs a second reader. It is not checked in the Raft model, and the earlier cases on disks were not rerun.
- The sweep, by reading: a damaged manifest keeps erased data past its date; an empty listing may make `begin` resume a finished backup; a manifest that is both unlisted and not found loses its parts.
- Tap's password, by reading: a node with no webhook does not check that it differs from the others.
- `TestAThiefsCommitIsUndoneBeforeTheOwnersNext` now expects only `Served` to fail, and `ExpectFailure` has no time limit of its own.
- No upgrade from 45b8896 has been run since version 6 was added.
- **Trace first:** `engine.TestAMemberHealsWhicheverFileIsDamaged` failed in one of two full CI runs of the same product code:

      --- FAIL: TestAMemberHealsWhicheverFileIsDamaged (0.00s)
          --- FAIL: TestAMemberHealsWhicheverFileIsDamaged/the_manifest (0.94s)
              damage_test.go:53: 
                  	Error Trace:	internal/engine/harness_test.go:92
                  	            				internal/engine/damage_test.go:53
                  	            				internal/engine/damage_test.go:41
                  	            				internal/engine/startover_test.go:92
                  	Error:      	Received unexpected error:
                  	            	cluster 7y3rpiqrio4chz3p has a member at this address, as 127.0.0.1:29415 says, but /tmp/TestAMemberHealsWhicheverFileIsDamagedthe_manifest837839600/001 holds a separate cluster of one (j2e45vkw
