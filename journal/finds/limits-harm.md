# Finds: the fixes of issue 68 (58e8da6b)

Each script runs the unchanged programs from `$BIN` in a network namespace of its own. It needs root, `unshare` and `ip`, and for a bucket MinIO and `curl`.
`$OLD_BIN` has the programs of d3119853. The runs had `SHARDS=4`, unless a command says otherwise. Worst first: harm-1, 3, 2, 4, 5.

## harm-1: a node that trust gave up serves erased and hidden accounts when it returns

- **Promises.** ACC-12, ACC-7, CLU-2. The orders are given after the trust, so they are not among the writes that it gave up.
- **Trigger.** C is away, B's old disk is trusted, and then accounts are erased and hidden. C returns, from a pause or by a start, and is read.
- **Result.** C answers `getRepo` for those accounts, for 0.1 to 0.2 s, and then ends as designed.
- **How often.** 7 of 9, and 5 of 5 on 58e8da6b. 0 of 2 once C had lost its votes (`--dead`). **Control.** B keeps its true disk: 0 of 3.
- **Cause,** by reading. C learns of the leader from a heartbeat, and `contradicts` looks only at appends. A read that passes before the first append needs only `applied >= index`
  (`finishRounds` in `replica/confirm.go`, and `barrier.passes`). C's own history is longer, so that is true at once.
- **A fix.** Let a read pass only once the applied entry has the leader's term. A leader gives no index before it has committed in its term.
- **Command.** `python3 given_up_reads.py [--killed]`

## harm-3: the advice to a given-up node drops shards that trust left alone

- **Promise.** Issue 68: "No advised cure loses an order that could be kept". VOTE-3. It takes a mistake first: old disks were trusted.
- **Trigger.** Two of five nodes are down, and the others' old disks are trusted. Shards that were on both stay stopped, and status says to start them.
- **Result.** Each ends within seconds of every start, over another shard, and says to move its directory aside. Three starts freed nothing. After that advice, the shards have
  lost both current copies, and status says "put the lost disks back", which cannot work. Only `cluster recover` from the old copy is left. Eight confirmed orders are only in the directories that were moved.
- **How often.** 3 of 3. **Control.** No `trust-disk`: the two nodes stay, and all orders hold.
- **Cause.** `serveSurvey` in `cluster/survey.go` fails the whole node for one replica.
- **A fix.** Let only that replica stand aside while some stopped shard needs the node. Or have the message say to salvage the directory first.
- **Command.** `SHARDS=16 python3 given_up_needed.py`

## harm-2: a time in a list's column of notes now dates the order

- **Promises.** ACC-16, ACC-17 ("columns of notes are allowed"). New with 47ee407e.
- **Trigger.** A list without titles has `untracked,DID,2026-12-01T09:30:00Z`, where the time is that of the request. The account was tracked later. Likewise `blocked` after an `unhide`.
- **Result.** The import exits with 0, and the account is still served. Its report does count the line as passed over. d3119853 carries out the first line, and refuses the second.
- **How often.** 2 of 2. **Controls.** A note without a time of day, and `--old`.
- **Cause.** `placeColumn` in `cli/exclusionsfile.go` takes any time in the third column for `ordered_at`.
- **A fix.** Do so only if the title `ordered_at` is somewhere in the file, or if the time has the export's six decimals.
- **Command.** `python3 dated_note.py`

## harm-4: below version 8, status names a cure that no longer works

- **Promise.** VOTE-3. New with 00fd613d, in each upgraded cluster until its raise.
- **Trigger.** The Raft logs of two of three nodes are damaged.
- **Result.** Status says `trust-disk` "if you have put no old disk back". That answers "These nodes now trust their disks, and vote", and frees nothing. Status then says the same again. `cluster recover` works.
- **How often.** 2 of 2. **Control.** At version 8 status names only `recover`.
- **Cause.** `report.Forgot` is sent only from version 8, and `isBeyondTrust` needs it. The replicas' rule has no such gate.
- **Command.** `python3 damaged_logs.py AB --old`

## harm-5: a start deletes a user's file that came later

- **Promise.** Issue 68, user-1: "It deletes only what it wrote, anywhere".
- **Trigger.** A node has used a directory. The user then writes `data/20270110.log` or `raft/1799222400.log` under it, and the node is started again.
- **Result.** The file is gone, and the start succeeds.
- **How often.** 3 of 3. **Control.** Names with a dash stay.
- **Cause.** `datadir.Folder.Owns` goes by the name alone, and `Check` guards against `202401.log` only in a directory that is new.
- **Command.** `python3 later_files.py`

## What held

| Script | Tried |
|---|---|
| `trust_old_disk.py`, 2 runs | An old disk is trusted beside a bucket. No read and no Jetstream replay showed an account that was erased or hidden in the lost time, or one of a hidden host. The third node ended at each start. One run showed harm-1. |
| `trust_then_recover.py`, with and without a bucket | After a trust that frees nothing, a salvage is saved, and a recovery keeps the orders. |
| `damaged_logs.py` | Two or three damaged logs: `recover` ends the wait, also after `trust-disk`, and keeps the orders. |
| `seals.py`, 7 runs | See below. |
| `go_back.py`, 2 whole runs | 33 random changes between d3119853 and the new programs, under load, with orders, `--dids`, backups and Tap. Then all went back, and every revision matched its host. In one run Larkfeed's counts were also the same on the old programs, on the new, and after the raise. Tap's events were acked, and not judged. |
| `all_damaged.py`, `SHARDS=1`, 3 runs | Flipped bytes on every node, under traffic. Exports matched the hosts block by block, and a counting consumer was exact. With 12 flips a node, one repo stayed parked, with an alert; the logs said that no copy was sound. |
| No script kept | Erasing, unerasing and untracking accounts of `--dids`, and then a restore. Bodies with a field twice, in any case. 40 kills in a first start. Passwords in the addresses of webhooks and buckets, and in a faulty config file. |

Directories from before d3119853 were not tried on the real programs. 86e98733, 71d04a2c, aaff9a9e and 1d82485c were only read.

## The seals

I found no way for either commit to let an old or copied disk vote, or to lose a confirmed write.

- **48285d0c** sends the introductions that the next tick would send, with the same claim. The rules in `judge` and `hearVerdict` are unchanged. A peer that has met a run earlier can only refuse an older seal earlier.
- **a4bf9539** writes the new seal under the lock that `countInSeal` takes, from counts that are kept even with no file. So the seal is never behind an acknowledged write.
  The old file is spoilt through its handle, `openSealFile` deletes any other, and a displaced run gets none.
- On the real programs, with one node lost and one behind, a seal that was made anew let the true disk go on. An old disk waited: with that seal, with a copy of it, and with a seal that had been moved away and back.

## The changed tests

Less strict:

- `virtual/purgetimes_test.go`, and one story in `laggingdirectory_test.go`, allow a purge 8.5 minutes, for 5. That follows 7496a09e. The ten minutes now have 90 s to spare.
- `upgrades.TestARaiseToTheNewestVersionChangesNoAnswer` is new, and leaves out every first page of a search, where it could leave out only the cursor.
- The tests of gates in `engine` (bulk files, side-loading, first-seen times, collections, batches, counts, a lone node's flipped byte) moved from version 6 to 7. The program still runs at 6, which they no longer try.
- `TestAFlippedByteIsNeverServedByOneOfThree` has no case at version 7. Its excuse for a lost disk is narrower than before.
- `TestAQuorumOfDamagedLogsWaitsForTheOperator` ends with a fork to one voter. Before, the whole group had to take a write.
- `TestAMemberHealsWhicheverFileIsDamaged` now shows only that a file with a node's own name is deleted, as ab65238c intends.
- `rememberedAfterALoss` excuses `erasure.Service.datedCounts`. That holds, except while a wipe waits for a date.

Changed on purpose: `TestTheRefusalOfAWorkerWithoutACursorEmptiesNothing` expects a plan where it expected none, and checks all of it. The other changes are as strict, or stricter.
Of a81938b8 I read the tests, which only add the new flag. I did not read the changed tests of the last commits to `lake` and `jetstream`, nor some files that only gained lines.

## Leads

- Since b2055231, `erase` does not end on a node that was started while the relay and the directory are down. It says why, but `erasure.md` does not. d3119853 ended within seconds. Seen once.
- A change between d3119853 and the new program can log the error "the node's index is damaged". The guide says only that the index is built again.
- The errors of `--relay-is-host` and `--host-limit` quote a URL with its password. Neither takes one.
- `POST /v1/hosts/hide?host=A` with B in its body, and `/v1/repos/hide?did=X` with Y in its body, answer 200 and pass one over.
- When a given-up node returns, the mirror knows that writes were lost. By reading it marks nothing, and no command lists the orders in that node's directory.
- With an empty node at one address and another node down, status offers `trust-disk` first, which frees nothing.
- By reading, `contradicts` looks at what is applied, and a hearing can end while committed entries are still being applied.
- By reading, accounts that a signal chooses while the bucket is down for under an hour are lost in a restore, with no mark. No caller gets `NotBackedUp`.
- By reading, `trusted.json` stays while the bucket is down. Each restart then closes that node's shards for 30 s, and marks lost tracks again.
