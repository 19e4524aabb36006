# Five ways to a wrong key that the directory cannot show

**Found by** reading the limits in `docs/internals/identities.md` as bugs. For each we looked for a moment at which the mirror can know that it is unsure.

**Fixed: an export that was behind counted as lacking the operation.** With a stale replica, that let a former host's commits through. An export that shows nothing from the operation's date on now counts as not searched, and the former host is not heard.
The cost: if the very last operation of a quiet directory was a move and is removed, the repo waits for anybody's next one. Test: `identity.TestOnlyTheOperationItselfShowsThatTheExportHasIt`.

In the rest, a second world gives the mirror the same replies, and there the promises demand the opposite. The tests are in `actor/limits_test.go`, and are expected to fail.

| What goes wrong | The world that looks the same | Test |
|---|---|---|
| A removed operation's key signs until something prompts a lookup. | The operation stands. Only a lookup before each commit would tell, and 15,000 a second is far over the directory's limit. | `TestAKeyWhoseOperationIsRemovedInSilenceSignsNothing` |
| A former host is believed if the document, the log and the export all omit the move. | The move was a thief's and has been removed. Asking the new host is no help, since a thief's host also signs. | `TestAFormerHostIsNotBelievedWhenTheWholeDirectoryOmitsTheMove` |
| A chosen repo takes a key that came and went between two lookups, from a replica that lags. | The key is current. To wait out the lag would delay every rotation by five minutes, and a lag has no bound. | `TestAKeyThatCameAndWentBetweenTwoLookupsIsNotBelieved` |
| With no log, an older key that was never seen is taken for a new one. | It is new. The host's signature is no help, since a host need not sign anew. | `TestWithoutALogAnOlderKeyThatWasNeverSeenIsNotBelieved` |

**The fifth is a conflict of promises.** A thief's commit was valid when it applied, and a revision never falls. The copy is [withheld](thiefs-commit-is-served.md).

**Since then** the rules have been replaced. [evidence.md](../evidence.md) has the new ones, and the README what is still open.
