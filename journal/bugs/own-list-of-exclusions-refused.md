# A mistyped DID in an order made the mirror's own list of exclusions unusable

**Found by** the independent test of the operator's procedures. After an `erase` or `hide` over HTTP with a DID one character short, `restore`, `run` and `exclusions import` refused every exported list.

**Cause.** The server checked only a DID's syntax, and the commands checked that it can resolve.

**Fix.** Both use `atp.CheckDID` for `erase`, `hide` and `untrack`. `unhide`, `unerase` and `track` accept a mistyped DID that the mirror lists, so that it can be removed.

**A wrong step.** The first fix took a file with such a line, with a warning, if it was byte for byte as an export is. But that is just how a person writes a short list, and the one who was meant would then stay served. It was undone.

**Left.** An earlier release, `POST /v1/exclusions` and Tap's `/repos/remove` can still bring such an entry. The list is then refused, with its line, until the entry is removed.

**Test.** `cli.TestAMistypedDIDIsRefusedAndOneThatGotInCanBeRemoved`.
