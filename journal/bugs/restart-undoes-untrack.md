# A restart undid `untrack`, and a restore undoes later orders

**Found by** the listing of known bugs. Both were documented.

**How it showed.** A DID in the `--dids` file was untracked. The next start of any node fetched it again.

**Cause.** A start gave the same order as `track`.

**Fix.** It gives an order of its own, which passes over a repo that the operator has removed. `track` brings that back.
Taking the file only when it has changed, as for the list of exclusions, would have undone the order as soon as any line was added.

**Test.** `TestARestartUndoesNoUntrack` in `internal/engine`.

**What cannot be fixed.** A backup is a file that was finished before the later orders were given, and the network knows nothing of them. When the cluster is lost,
the only record of those orders is one that the operator kept. `restore --exclusions` takes it, and no node serves before it holds.
