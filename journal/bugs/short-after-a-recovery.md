# Counts, listings and backups were short after a recovery

**Found by** an independent, model-run test of known bugs (K101, listed-3), and one of restores (restore-15).

**How it showed.** 59 likes of 60 once a timer had run out, 40 repos of 60 in a listing, and a restored mirror that took 189 repos of 200 for all.

**Cause.** Only counts and exports asked about a refill, and counts only until it gave up.

**Fix.** All fail until the repos are back or the loss is accepted. The shard goes on looking for them. See [the decision](../whole-answers.md).

**Tests.** `virtual.TestRefills`.
