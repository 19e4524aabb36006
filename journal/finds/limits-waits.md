# Waits before a fetch, repairs, searches by date and relays' rows

An independent, model-run test of 58675163, 53c052bb, 83038e9b, bc093682, 2bc49ef8 and 28be8859. It ran the unchanged program against mocks on loopback, at 6f76d55e, 3daf17be and 58e8da6b, on crowded cores.

Run a case with `BIN=<the programs' folder> ./run.sh PATTERN`. A line with `BUG:` is the find. `LONG=1` gives the cases of waits-1, -6 and -7 the whole ten minutes. In a name, `nostream` means `--relays-only`.

## Finds

### waits-1: a lost takedown is passed over for six minutes (a regression)

- **Promise:** ACC-3. The fix's own note says that the relay is asked.
- **Trigger:** an event shows an account, by a lifting or a plain reactivation. Within five minutes the relay takes it down, and that event is lost in a gap. The relay's list has the takedown.
- **Result:** it is served for 6m18s to 6m22s, with `live` true and no alert, until a reading of the list after the five minutes. That list is tiny, and was read every 94 s.
- **How often:** 12 of 12 were still served after a minute, and all 5 that ran on took over six.
- **Control:** with no earlier event, or on the parent of 28be8859, it is hidden in 2 to 6 s.
- **Cause:** `RelayListed` only calls `askHost`. `verdict` in `shard/resync/account.go` asks the relays only if `state.Takedowns != ""`, and the row has noted nothing. With the host down, that check does not get so far in any case.
- **Command:** `./run.sh TestLostTakedownAfterLifting`

### waits-2: a second relay that keeps hanging up puts repairs off without bound (a regression)

- **Promise:** B5, and the minute for which a spare is awaited.
- **Trigger:** the first relay is sound and quiet. The second replays an old frame on each connection, and hangs up every 1 to 2.5 s. A last commit is lost.
- **Result:** no fetch in 10m20s and about 180 listings. One run went on for 14 minutes.
- **How often:** 9 of 9 on 58e8da6b, and 4 of 8 before.
- **Control:** 4 to 40 s on the parent of 58675163. Under 35 s with no hang-ups, with one every 3 or 5 s, or with a spare that sends nothing.
- **Probable cause, from reading:** `spareUntil` in `shard/missing.go` follows `v.taken`, and has no cap. Each reconnect moves `taken` by over 2 s, which also pushes `resumesBy`, so the spare never passes. Cap it at `since + patience`.
- **Command:** `./run.sh TestSpareHangsUp`

### waits-3: fixed meanwhile

Of two relays with different hosts, one that was away was awaited for only a minute after a restart, or for a host that had not yet committed. It showed in 4 of 4 runs, and in none after 53c052bb. `./run.sh TestPartAway`

### waits-4: a slow clock ends the wait for a relay after a minute

- **Promise:** B3, and the six minutes for a relay that is away.
- **Trigger:** the relay is away for 140 s, with `--relays-only`. One host's revisions are ten minutes slow.
- **Result:** all its repos are fetched about seven times, and about 320 of their 410 commits are skipped. 3 of 3.
- **Control:** `away-nostream` skips none.
- **Cause:** `min(made, v.leftAt).Add(patience)` believes the revision's date.
- **Command:** `./run.sh TestRelayDelays/away-slow`

### waits-5: of two hosts, one fast clock hides that the relay is late (a regression)

- **Promise:** B3, and the wait for a relay that is late.
- **Trigger:** two hosts commit, one with revisions a minute fast. The relay falls 40 s behind. Settings are the defaults.
- **Result:** 10 of 20 repos get a snapshot, and 100 of 1,660 commits are skipped. With `--relays-only` it is 890. 3 of 3 each.
- **Control:** `late-pair` skips none. The parent of 58675163 skips none (2 of 2), and 431 with `--relays-only`.
- **Cause, from reading:** `lateness.flow` takes the smaller of two ages, and one such view ends the wait.
- **Command:** `./run.sh 'TestRelayDelays/late-(fast|pair)'`

### waits-6: twenty long downloads still keep a small repair waiting

- **Promise:** B5.
- **Trigger:** a host serves any number at once, and one export has taken 12 s. Twenty repos whose exports take 12 minutes have a gap, and then a small one.
- **Result:** the small one is not asked for in 10m22s, with 12 downloads open. That is one run. Two more were ended after 80 s, with 6 open.
- **Control:** behind two such downloads it takes 11 s.
- **Cause:** `OverflowAfter` lets the nth request beyond the window in after 5n seconds. So the wait grows as the square, and the small repo is last in the queue.
- **Command:** `LONG=1 ./run.sh TestManyLongDownloads`

### waits-7: 150 accounts whose exports hang do so too

- **Promise:** B5. This is what remains of crawl-1.
- **Trigger:** 150 accounts of a host have a gap, and their exports hang. A sound one has a gap 20 s later.
- **Result:** it is not asked for in 10m22s, in 2 of 3 runs. The third took 5m50s. It says "host is not answering".
- **Control:** beside 40 or 80 that hang, or 800 that give 502, it takes 2 to 7 s.
- **Probable cause:** the route counts as down, about three tries a minute go out, and nothing prefers an account that has not yet been tried.
- **Command:** `LONG=1 ./run.sh TestManyFailingAccounts/hang`

## What held

- The mirror stopped, paused or cut off for 6m40s, also with a slow or delayed replay: no fetch (`TestMirrorAway`).
- A relay 40 s late, also through kills in a cluster. A relay away for 140 s, also while accounts move or return. With hosts' streams, a relay that stalls or delays one host.
- Random kills, pauses and outages: 11 of 14 runs skipped nothing. The others are among the leads.
- Ten minutes beside a relay that is away or flaps, and beside a trickle from a slow clock.
- Busy repos that are lax, lose commits or are resynced are still fetched.
- `--host-limit` and `Retry-After`, while exports fail and 60 repairs wait.
- Searches in a new relay and in hosts' streams, with refused cursors, renumbering and a restart: 10 of 11 cases.

## The changed tests

| Test | Is its successor as strict? |
|---|---|
| `TestAListingWaitsForAStreamHoweverFarBehind`, deleted | No, on purpose: six minutes, and none for one host alone. Its case of a stream that has passed the revision now waits too. |
| `TestAPausedNodeDoesNotTakeItsStreamForQuiet` | Yes. It demands the exact wait. |
| `TestAListingWaitsForTheLateSourceOfSeveral`, deleted | No. No row says that a timely or unheard host does not wait for another part that is late. |
| `TestCountersAreComparedOnlyWithTheirOwnHosts`, deleted | No. The rig writes ages itself, so `noteLateness` never sees a counter, and no row has a counter that the stream has passed. |
| `TestUnhiddenBacklogSeeds` | Stricter: nine seeds for one. |
| `TestSeekFindsADateInFewSamples` | Stricter: no frame may be skipped, for 64. |
| `TestAccountsWhoseExportsFailKeepNoOtherRepairWaiting` (e3de90ad) | **Loosened.** Its tries are spread "as real ones are", but `actor.backoff` has no jitter. It has only 30 accounts. See waits-7. |
| `purgetimes_test.go` (7496a09e), `laggingdirectory_test.go` (a5a849d8) | Loosened on purpose, from 5 to 8.5 minutes. That is within the ten, and a new story guards the lower bound. |
| `leader_test.go`, `missing_test.go` (53c052bb) | Yes. They gain only a stub and a row. |

## Leads

- `TestRandomDelays/2-cluster-nostream` skipped 158 commits once, on 58e8da6b. The relay went away before its first commit, and a node was paused. `newStream` leaves `leftAt` zero if no frame has come.
- `5-nostream` skipped commits in both runs, when a quiet relay turned 9 s late. `TestSearches/new-refuses-late-nostream` did so once. Both look like the rule for quiet relays, and were not traced.
- With `--relays-only`, a relay that stalls for 90 s costs over half the commits, and one that delays a single host by 20 s costs 9%. The page implies both, and the parent does the same.
- Not run: with counters for revisions, a wait of six minutes may follow a listing after eight, and each new lead may begin it again.
- Not run: the retired key of bc093682, searches among mostly slow clocks, chosen repos, and high rates.
