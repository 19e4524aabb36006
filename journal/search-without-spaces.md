# Larkfeed's search: scripts without spaces, and keys from the future

**Problem.** A word was any run of letters, so 東京 did not find 今日は東京で雨が降っています, and two spellings of é were two words. A post with the key `7zzzzzzzzzzzz` led every list for good.
None of the options below was measured; the counts are arithmetic.

| For unspaced text | Entries for n letters | |
|---|---|---|
| A dictionary for each language | about n/2 | Megabytes of data for each script, and a query that is cut otherwise than the post misses it. |
| Pairs of letters | n - 1 | Terms are hashed, so one letter cannot be sought by prefix. 雨 is a whole word. |
| **Letters and pairs** (kept) | 2n - 1 at most | Search reads each candidate anyway, so a match is an exact substring. |

A letter keeps its marks, so นี does not find นี้. NFKC was passed over for NFC, since it turns "Lark™" into "larktm". While the old index answers, an unspaced query gets `ErrLoading`, and no list that lacks nearly everything.

| For keys from the future | |
|---|---|
| Index by arrival | A rebuild has no arrival times, and each delete would need a private key to find its entries. |
| Compare the key with the commit's revision | Some hosts' revisions are counters, so all their posts would count as from the future. |
| Leave them out | Search would miss posts, and a list of likes would not match its total. |
| **List them last** (kept) | The first page shows whether a list has any. Only then is it read in two parts, whose border the cursor carries. |

A first version put that border in every cursor. The tests of released data noticed, since old cursors would have stopped working.

**Left.** One account's 50 follows of another still count as 50 followers.
