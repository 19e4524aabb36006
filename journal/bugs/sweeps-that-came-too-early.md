# Sweeps that came too early (clock-1, sweep-1)

**A slow clock's backup** had an old date, and expired as soon as the clock was set right. The sweep now also asks how long before the newest backup the store received it.
The store's date itself is not used: one that is ahead would keep erased accounts for too long. Test: `archive.TestABackupFromASlowClockIsKeptForItsWholeTime`.

**A backup that every listing leaves out** is found by the next manifest's `Previous`, which formats 4 and 5 did not write. While such a manifest is kept, all older parts now stay.
So after an upgrade from those, an erased account can stay in the bucket for one more `--backup-keep`. Test: `archive.TestNoBadReplyMakesASweepHarmABackup`.
