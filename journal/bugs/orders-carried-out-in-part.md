# Orders were carried out in part, or not at all, and called a success (user-5, user-10)

**Found by** an independent, model-run test. `POST /v1/repos/erase` with three JSON objects erased the first account and said "ok". A restore with a sorted list hid an account that had been let back in.

**Causes.** The body was read up to the end of its first value. And above the row of titles a list had no column of times, so `#unblocked,DID,TIME` was a comment.

A search for the same kind found more. A field that was given twice kept its last value, and `?host=` its first. `--file a --file b` read only `b`, as did `--exclusions`, `--dids` and `--config`, and two `--node` flags kept the last.
A proxy's 301 turned `exclusions import` into a `GET` of the same path, whose 200 passed for the order's. So did any page that answers 200.

**Fixes.** Each of those is refused. Bodies go through `strictjson`, which is one call of the JSON library that the client already uses. A list without titles has an export's columns, and a line that lets somebody in is read with its time or refuses the list.

A first draft took a third cell for a time only if it was spelt as an export spells it. Of 106 ways of saving a list, four then lost their times in silence. Now any time counts.

**Cost.** A comment that begins like `#unblocked,DID` needs a space after its `#`.

**Tests.** `server.TestAnOrderOfWhichAPartWouldBePassedOverIsRefused`, `cli.TestAnExportedListKeepsItsLiftingsInAnyOrderOrIsRefused` and `cli.TestAnOrderThatNoNodeHasTakenIsNoSuccess`.
