# A widened mirror took its old listings for whole

**Found by** an independent, model-run test (operator-4).

**How it showed.** For 30 s after `--whole-network`, counts came from 306 of 600 accounts, with no mark.

**Cause.** A listing for chosen accounts, whose other rows were thrown away, counted as the host's first.

**Fix.** From cluster version 8, a host's row says that a mirror of chosen accounts saved it. An owner in a whole mirror takes such a row as partial, and lists the host at once. That costs one listing of each host at full speed. A row that has not been saved since the raise still passes for whole.

**Test.** `TestAWidenedMirrorListsEachHostAgain` in internal/hosts/sweep. A story with 16 accounts in virtual time did not show the bug.
