# Reading a list of exclusions

**Problem.** The reader had 338 lines. It looked for a row's name in any column whose title might mean one, and each such guess needed another to refuse the rows in which it could be wrong: a handle beside its host, a reporter's DID, a stray quotation mark that shifts the columns.
The manual promises only a CSV file with `status`, `name` and `ordered_at`.

| Option | |
|---|---|
| Strict CSV with those three titles | About 60 lines. It refuses what spreadsheets in half of Europe save, and any column of notes. |
| **One column for the status, and one for the name** (kept) | Half the lines. Delimiters, quotes, notes, comments and the columns' order are still free. |

Two forms that were read are now refused with their line: accounts and hosts in separate columns, and a quotation mark that is left open before other rows. A host in a column of its own beside a DID is now a note.

**What the random test caught.** The first draft split any row of one cell into words, for lines like `erased did:plc:...`. An open quotation mark also makes one cell, and a note was then taken for the status. Now only a row without a delimiter is split.
It also took the delimiter from a row's first line, which has none if the first cell is a note of two lines.
