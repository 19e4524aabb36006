# A move that no log showed stayed in force when a busy directory took it back

**Found by** the actor's rig. The fix for [undated moves](undated-move-lets-the-former-host-back.md) had caused it.

**Cause.** The export must show that the move is gone, and the mirror did not know where to look.

**Fix** (`internal/actor/undated.go`, `identity.ExportsUndated`).

- A mirror that follows the export needs no search. If that has passed the time of the change, and its last entry for the DID is what the document shows, it lacks the move.
- Any other stores when a lookup last lacked the change (`LackedAt`). It searches eight pages from the DID's last dated operation, and then from an hour before that lookup.
- A chosen repo's log is read at each lookup until it has dated the change. So the search is only for one that no log ever showed.

**Cost.** One more number in each repo's state, and up to 128 pages for each contested lookup. A longer search fails, and the move stays.
The search misses a real move if every document hid it for over an hour and no log has shown it since. A replica that still lacks it then lets the former host sign. Only the whole export could rule that out, and the public one takes 18 hours.
That is **still open**, and `actor.TestAMoveThatShowedHoursLateAndInNoLogOutlastsAStaleReplica` is expected to fail. The old bug was worse: an operation that is removed is most likely a thief's, whose key went on signing.

## Two leads about tombstones

**Found by** the independent test of the fixes of identities, by reading. Both were real.

| Lead | Fix |
|---|---|
| A real tombstone that was first seen hours late, as after a stop, lay outside the ten minutes that were searched. A stale replica brought the account back. | It has the same search as a move. |
| A false tombstone stayed if the directory had no operation after it, since the export seemed to be behind. | An hour after the tombstone, the export's end counts. Until then a replica that lags looks just the same, and the account waits. A move always waits for the directory's next operation, of any DID. |

**Tests.** `internal/actor/undated_test.go`, `identity.TestASearchOfALongExportReadsItsStartAndTheLikelyPart`, and in `virtual.TestStories`: "a busy directory takes a move back" and "a directory takes a tombstone back, and has gone quiet".

**Since then** the rules have been replaced. [evidence.md](../evidence.md) has the new ones, and the README what is still open.
