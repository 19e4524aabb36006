# A time among a list's notes dated its order (harm-2)

**Found by** an independent, model-run test of the fix for user-10.

**How it showed.** In a list without titles, `erased,DID,2026-12-01T09:30:00Z` was passed over if the account had been tracked since.

**Cause.** Sorting an exported list moves its titles, so the third column was taken for the times whenever it had one.

**Fix.** Without titles, only a time with a fraction of a second dates an order. Every export writes one.

A second tester wrote notes as JavaScript and Python do, with a fraction (last-1). No form tells those from an export's times, so the list as a whole decides. Such a time dates its order only if some row is an export's: its titles, or a lifting. Otherwise the list is refused, with the titles to add.

**Cost.** Rows that were picked out of an export without its titles are refused too.

**Tests.** `cli.TestATimeAmongTheNotesOfAListWithoutTitlesDatesNoOrder` and `TestATimeThatMayBeANoteOrAnOrdersIsRefusedUnlessTheListIsAnExport`.
