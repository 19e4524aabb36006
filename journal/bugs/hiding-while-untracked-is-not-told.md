# Tap was never told of a hiding that was ordered while the repo was untracked

**Found by** the independent test of the outlets, with `untrack`, `hide` and `track`. Tap's app keeps the records of an untracked repo, and went on showing them.

**Cause.** A repo that is tracked again leaves it to its next load to tell its status. A hidden one has no load.

**Fix** (`internal/actor/orders.go`). If it is not active when it is tracked again, its status is told at once. That covers a relay's takedown too.

**Test.** `actor.TestAHidingWhileUntrackedIsToldOnceTheRepoIsTracked`.
