# An entry was taken for a row of titles, and another for a comment

**Found by** a new random test of the list of exclusions, written because four rounds of mending its reader had each left a hole. It writes lists as a spreadsheet or a person would, with notes that look like entries,
and demands the list that was meant or a refusal.

**How it showed.**
- `status unclear,case #12,did:plc:...,blocked`, as the first entry, was dropped with no error. The search for a name stopped at the `#`, so the row passed for titles.
- A row that began with `#` and had a note of two lines was taken for a comment, and the note's second line for an entry. That erased the wrong account.
- A file with tabs was refused if a first cell held a comma.

**Fix.** A row with a status in the status column is never titles. A comment is also read as a whole CSV row, and refused if that is an entry. The titles' delimiter is used for each row that it gives all its columns.

**Test.** `cli.TestARandomListOfExclusionsIsReadAsMeantOrRefused`, with 9,000 lists. Of 300,000, none was misread.
