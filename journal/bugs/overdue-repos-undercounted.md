# Status counted too few overdue repos after a silent loss

**Found by** the list of known bugs (K117): 264 of 817.

**Cause.** A gap was dated by its last lost commit, since nothing names the first.

**Fix.** Three or more gaps of one host that overlap are taken for one loss. It began at the last commit that any of those repos got. Each repo's first lost commit is put as long after that
as its held one is before, which is right on average for commits that come at random. This is an estimate, and moves no date by over a minute.

**Tests.** `staleness.TestALongLossIsDatedByItsFirstCommits` and `TestSingleLostFramesAreNotTakenForALongLoss` compare the count with the truth.

**Wrong guesses.** The held revision's own date would make an idle repo with one lost frame days behind. And overlap alone overstated single lost frames by 45%: a loss must also end with the next commit that some repo got.
