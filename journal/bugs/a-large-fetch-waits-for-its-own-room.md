# A large fetch waited for room that its own file held

**Found by** an independent, model-run test (stress-2, stress-2-load and stress-6).

**How it showed.** The repair of a repo of 1,100 MiB stopped all commits on a disk that was 54% free. A load of 800 MiB stopped all backfill. With 900 of 2,000 MiB free, a repo of 80 MB was never repaired, and no alert said why.

**Cause.** The temporary file had a floor of its own, a fixed 1 GiB. That is too high for a small disk, and on a large one leaves nothing for the copy. The job kept the file while it waited for room.

**Fix.** The fetch claims the room for both, above the disk's own marks and on every replica, and ends if that room goes. `RepoLacksRoom` names it. [The design](../disk-space-has-one-owner.md) has the costs.

**Tests.** `TestALargeLoadThatDoesNotFitSaysSoAndHoldsUpNoOther`, `TestALargeLoadGivesUpItsRoomRatherThanWaitWithIt`, `TestALargeLoadNeedsRoomOnEveryReplica`, and those of `diskspace`.
