# A recovery could go on from a damaged copy, and drop a sound one

**Found by** reading. **Cause.** The plan chose the copy with the longest log and never read it. The other copies then became leftovers.

**Fix.** Where a second copy is left, the chosen one is read through before anything changes. A sound copy with the same log takes the place of a damaged one.
If only an older one is sound, the command refuses and names both, since either choice loses something. A sole copy is not read: nothing is deleted for it.

**Test.** `damagedLatestCopy`, in `virtual.TestRecoveryWithAnOldCopy`.
