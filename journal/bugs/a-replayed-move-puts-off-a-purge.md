# A replayed `#identity` put a purge off by five minutes

**Found by** `TestSourceSeeds/39`, once, in a full run of the checks.

**How it showed.** An account that moved at 1:31 and was deleted at 2:25 was not purged at 12:45. Its next check was due at 14:03. That breaks P3.

**Cause.** A purge waits five minutes for the operation of an `#identity` event to show, counted from the event's arrival. A stream may bring an old event at any time.
K168's fix widened the time in which that does harm: a purge that waits 8.5 minutes could take 13.5. The failed run's log is gone, so the replay at 9:03 is inferred from the check's time. Seven of eight other runs of that seed did replay the event, between 3:00 and 4:00.

**Fix.** That wait counts from the event's date, but from no earlier than the denial, since the date may be wrong. The key is distrusted, and the DID looked up, as before.

**Cost.** A real move after a deletion, whose new host dates its event before the denial, no longer prolongs the wait.

**Test.** "a move is replayed after…" in `virtual.TestADeletedAccountIsHiddenAndPurgedInTime`: all six fail without the fix.
