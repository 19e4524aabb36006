# One empty reply made the sweep delete every backup

**Found by** an independent, model-run test of backups (restore-2).

**How it showed.** A proxy answered one listing of `backups/` with status 200 and no body. All 768 parts were deleted, and the command said "Saved".
An empty reply to one manifest, or listings that were 0.3 s late, destroyed the newest backup.

**Cause.** The sweep deleted every part that no listed and readable manifest named. So each failure to see a manifest was a reason to delete.

**Fix.** `archive/sweep.go`:

- It waits for a listing that has the backup which was just finished, and reads that manifest back. Otherwise it deletes nothing, and the command fails.
- Every backup has parts under its own ID. So the listing of parts names the manifests a second time, and each is read by its name. A backup is gone only if it is unlisted and not found.
- A manifest that is listed but unreadable keeps all parts up to its ID, until it expires.

| Other ways | Why not |
|---|---|
| Only demand the new manifest in the listing | My first thought. A listing that lacks an older manifest still destroys that one. |
| Delete only the parts of expired manifests | Parts of a manifest that the operator deleted would stay for ever, with erased accounts in them. And an unlisted backup can share them. |

**Cost.** One listing for each part that is deleted, and a read for each backup whose manifest is gone. A manifest that is really damaged now makes each backup report an error, until it expires or is deleted.

**Test.** `archive.TestNoBadReplyMakesASweepHarmABackup`: six faults, each against each of five backups.
