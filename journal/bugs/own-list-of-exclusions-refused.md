# A mistyped DID in an order made the mirror's own list of exclusions unusable

**Found by** the independent test of the operator's procedures. After an `erase` or `hide` over HTTP with a DID one character short, `restore`, `run` and `exclusions import` refused every exported list.

**Cause.** The server checked only a DID's syntax, and the commands checked that it can resolve.

**Fix.** Both use `atp.CheckDID` for `erase`, `hide` and `untrack`. Older lists, `POST /v1/exclusions` and Tap's `/repos/remove` can still bring such an entry, so a file that is byte for byte an export is taken with it. `unhide`, `unerase` and `track` accept a DID that the mirror lists.

**Cost.** A hand-written list with the export's title, order and spelling cannot be told from one. A mistyped DID in it gets a warning, where it was refused.

**Test.** `cli.TestAMistypedDIDIsRefusedAndOneThatGotInSpoilsNoList`.
