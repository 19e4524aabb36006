# Tap's ids can repeat after long restores by the first two releases (open)

**Found by** the list of known bugs (K182).

Those releases moved the ids by 256,000 for each millisecond that a restore went back. So 407 days reach 2^53, above which JavaScript's client cannot ack an id.

**Restores that the backup never saw.** Every id below 2^53 is the first of some sum of days, and the backup is the same for all of them. So no choice is safe for all.

**A known sum of 290 days or more.** A sum of 400 days leaves 1.6 * 10^14 ids. Those of a restored mirror keep to the date at two million a second, so they would pass 2^53 in two and a half years, and the channel would stop for good. A slower pace would hold backfills up.

So the ids go back to the date's, which in 2027 are those of 163 days, and gain three days a year. They then fall, but repeat only where they meet the ids that one of the earlier restores gave out. Falling is the smaller harm.

**Not built.** An option that gives `restore` a lowest id has the same two limits, and needs a number that few apps keep.

**Tests.** `TestARestorePassesTheIDsOfEarlierReleasesThatItsBackupNeverSaw` and `TestARestorePassesTheIDsOfEarlierReleasesThatCameTo290Days` are expected to fail.
