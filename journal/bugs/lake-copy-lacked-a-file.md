# A copy of a lake that lacked a file gave wrong rows

**Found by** an independent, model-run test (public-2).

**How it showed.** 12 rows for 10 keys, with no mark.

**Cause.** The view kept the present files that the manifest names, and never asked whether all were present.

**Fix.** The view lists both directories before it reads them, and raises an error if a name is missing. The check is the held side of a cross product, so it also runs if no row matches.

**Cost.** Two more listings for each query. See [the times](../lake-readers.md#the-view).

**Tests.** `TestEveryQueryFailsIfTheFolderLacksAFile`.
