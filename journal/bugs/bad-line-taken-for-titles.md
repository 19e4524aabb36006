# A bad line in the list of exclusions was passed over

**Found by** the independent test of backup and restore.

**How it showed.** `erased,alice.example,status unknown` erased nobody, with exit status 0. Ordinary spreadsheet files were refused too: a URL or a line break in a note, or named columns in another order.

**Cause.** Any line with the word "status" and no DID was taken for the row of titles. Cells were split at every blank and comma, with no regard for quotes.

**Fix.** Rows are read with `encoding/csv`. Titles count only before the first entry, or if they repeat the first titles, as in two files that were joined. A row that could be read in two ways is refused: an open quotation mark that would swallow entries, or a `#` before what may be an entry.

**Test.** `TestAListOfExclusionsIsReadAsPeopleSaveIt` in `cli`.
