# A server's wrong date deleted every backup (retest-1)

**Found by** an independent, model-run test of the fixes. The directory's `Date` was a month ahead, and the node's clock was right.

**Cause.** The fix for [a fast clock](a-fast-clock-deleted-the-backups.md) believed the servers in both directions.

**Fix.** They can put the schedule's date back, but not forward. A backup so expires only when both dates say so.

**Not chosen.** To change only the expiry would leave backups with a future date, which keep erased accounts too long.

**Left.** A backup that is made while either date is far behind expires early once that is mended. The newest always stays.

**Test.** `backup.TestServersWhoseDatesAreAheadExpireNoBackups`.
