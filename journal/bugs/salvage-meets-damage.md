# One flipped byte made a salvage impossible

**Found by** the third independent test of the operator's tools.

**How it showed.** Two of three disks were lost, and the survivor had one bad block of records that no scrub had met. `backup --salvage` failed, and there was no other way out.

**Cause.** A backup excused bad packs only in repos that were marked as damaged. The mark is a write, which a shard without a majority, or with full disks, cannot make.

**Options.** Marking the repo in the file would mean rewriting its queue, timer and tally rows as well. Leaving the pack out would make its records read as absent after the restore, which is a wrong answer.

**Fix.** Such a backup first reads every copy. A pack that cannot be read is saved as bytes that cannot be decoded. The restored mirror refuses those records, finds the damage as it would any other, and repairs the repo from its host.

**A wrong step.** A plain backup of full disks did the same at first. Its test showed that it then left out, in silence, records that two other replicas held. It fails again, and names `--salvage`.

**Cost.** A salvage reads the records twice. It [now says what it lost](salvage-is-silent-about-its-losses.md). Damage in other rows still ends it: 17 of 25 flips in a table did.

**Test.** `engine.TestASalvageOutlastsDamageThatNothingHasMarked`.
