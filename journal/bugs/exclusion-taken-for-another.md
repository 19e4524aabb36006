# A row of exclusions blocked a whole host, or was swallowed by a note

**Found by** the independent test of this round's fixes. The fix in `bad-line-taken-for-titles.md` caused it.

**How it showed.** Under the titles `status,did,host`, the row `blocked,alice.example,https://pds.example` blocked the host, and so did one with a mistyped DID.
Rows after a note with a stray quotation mark were lost if a column held something like `GH#2`. Both ended with exit status 0.

**Cause.** A cell that was no name was passed over, and the next column for names was taken. The search for swallowed rows stopped at a `#`, and skipped the note's first line.

**Fix.** A row is refused if another of its cells may be the account that was meant. Quotation marks join lines only if the row is valid CSV; otherwise each line is a row, as in the last release.
A note of several lines is refused if any of them looks like a row or a part of one.

**Siblings.** `erased,alice.example,did:plc:...` under `status,did,reporter did` erased the reporter. Files with one stray quotation mark, which the last release read, were refused.

**Cost.** Two stray quotation marks that happen to make valid CSV refuse a file that the last release read line by line. It cannot be told from a note that quotes a row.

**That fix erased the wrong account,** as its own test showed. A line with a stray quotation mark was read with all its marks dropped, so a comma in a sound quoted cell shifted the columns,
and a reporter's DID came under `did`. Such a line is now also read with its marks, and refused unless both readings give one status and name. A handle in any column after `host` is refused too.

**The test of that found two more.** The comparison was skipped for a row with one name, so a shifted status erased where it should have blocked. And the rule for columns after `host` refused a sound
list with `jane.smith` or `report.pdf` in it, which stopped an upgraded node. Now every such row is compared, and only a column whose title names a person counts.

**And the test of that, two more.** Five exact titles were too few: `user_handle` let a handle's row hide its whole host again. Any title with "handle", a few more words, and a leading `@` now count.
A first entry with a mistyped status could still pass for titles, so no row with a name for a cell does, unless it has a cell `status`.

**Tests.** `TestNoRowOfExclusionsIsDroppedOrTakenForAnother` and `TestAListOfExclusionsIsReadAsPeopleSaveIt` in `cli`.
