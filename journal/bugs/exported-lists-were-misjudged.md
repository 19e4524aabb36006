# Exported lists were misjudged in two places (rescue-5, rescue-6)

**Found by** an independent, model-run test of the operator's tools.

| How it showed | Cause | Fix | Test in `engine` |
|---|---|---|---|
| A line added to a node's exported list erased an account again that had been unerased before the raise. | The node remembered only the undated lines of its last list, and an export dates them all. | It remembers both kinds. A line with a later date is new. | `AChangedExportUndoesNoLiftingFromBeforeOrdersHadPlaces` |
| `restore` refused a list that had every exclusion, and advised `--no-exclusions`. | A later `track` made the list count as old. | Only a later exclusion does, and the error says that both flags can be given. | `ARestoreTakesAnExportThatLacksOnlyLaterTracks` |
