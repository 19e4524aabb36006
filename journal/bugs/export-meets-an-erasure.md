# An export failed at an erasure, or took the erased account

**Found by** an independent test of the latest fixes.

| What showed | Cause |
|---|---|
| Erasing an account that had once returned, as an export began, failed it with "something else has read from the export's consumer". | A fix of this round sends such a purge to a consumer that may name the account. An export takes only snapshots. |
| For half a minute after `erase` had replied, a running export still took the account whole. | The purge was undone like any later change, until its entries left the log. |
| `export --only` listed a returned account that had no such record. | The first change after a return passes every filter. |

**Fix** (`internal/changelog`). A request says that it is an export's. It is then sent no purge and no empty return, and an account that is erased by now is withheld.

**Cost.** None.

**Tests.** `TestAnExportIsSentNoPurge`, `TestAnExportLacksAnAccountFromTheOrderToEraseIt`, `TestAnExportOfSomeCollectionsLacksAReturnedAccountWithoutThem`.
