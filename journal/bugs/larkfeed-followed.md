# The most followed were missing in a mirror of chosen accounts (reads-10)

**Found by** an independent, model-run test of reads. 50 popular outsiders left the list empty.

**Cause.** Only 50 leaders were tried.

**Fix.** Up to 1,000 are, and a list that is still short says `partial`. Ranking only the mirror's own accounts would need a new version of the app, and so a rebuild.

**Tests.** `TestTheMostFollowedAreFoundBehindOutsiders`.
