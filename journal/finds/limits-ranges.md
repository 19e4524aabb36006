# Finds: the new reads, first-seen times and Larkfeed's search (4dd160dd)

    BIN=<programs> SRC=<checkout> ./run.sh CASE            # fails while the bug is there
    BIN=<programs> SRC=<checkout> ./run.sh CASE control    # the same without the trigger

Nodes are unchanged programs, with default settings but for a small cache and what a case names. `lab/` has the mock directory, host and relay, and the models.
`app/` is a program on the public API: Larkfeed, two small apps, and a route for each new read. Every control passes. Causes come from reading, and the fixes are untried.

**No data was lost, and no count, ranking or first-seen time was wrong.** All three finds take only plain use.

## ranges-1. A batch shows half of a commit

- **Breaks:** CORE-1 (P1: "No reader sees part of a change"), and `Reader`'s "shows each repo at one revision". Only `EachRecord` is excepted.
- **Trigger:** each commit of a repo rewrites its records `a` and `b`. One `GetRecords` asks for both, and either
  1. `b` is over its first share of the batch: 33 KB among 1,000 items, 3.3 KB among 10,000, or 335 KB among 100; or
  2. the cluster's version is still 6. Two small records are then enough.
- **Expected:** both from one commit. **Got:** `a` from commit 0 and `b` from commit 1, with no error.
- **How often:** (1) 6 of 6 runs. With 20 to 50 commits a second: 18 to 27% of the batches of 1,000 items, 160 of 161 of 10,000, and 7% of 100. (2) 3 of 3 runs, in 0.4 to 0.5% of the batches.
- **Control:** (1) a small `b`: 0 of 777. (2) After `raise-version`: 0 of 31,334.
- **Cause:** `internal/query/batches.go:110` asks again for only the items that were over their share, at a later moment, and keeps the repo's other items from the first round.
  Below version 7, `:130` reads each item by a call of its own. By the code `RecordLists` has both faults, and `ScanEach` the second (`scaneach.go:29`).
- **Fix:** read all of a repo's items again when one is, as `scan` replaces a whole page. In version 6, group a repo's records into one call of `Records`, or compare its revision before and after.
- **Command:** `./run.sh batch-torn` (`ITEMS` and `SIZE` vary it); `./run.sh batch-torn-6`, which builds 886c3343 unless `LAST_BIN` names its programs

## ranges-2. `sort=top` says `"likes":0` in a mirror that keeps no likes

- **Breaks:** LARK-1 (`larkfeed.md`: "A count is `null` if the mirror does not keep its collection").
- **Trigger:** `larkfeed run --collections app.bsky.feed.post`, and `/larkfeed/search?q=lark&sort=top`.
- **Expected:** 400 `CollectionNotMirrored`, or no figure. **Got:** 200 with no mark, the newest posts as the most liked, and `"likes":0` for a post that has 3. `/larkfeed/counts` gives `null` for the same post.
- **How often:** 3 of 3. **Control:** likes are kept too.
- **Cause:** `larkfeed/search.go:48` asks only whether posts are kept, and `mostliked.go` (`showRanked`) shows the empty counter.
- **Fix:** refuse `sort=top` unless likes are kept. By the code `/larkfeed/active` likewise counts only the kept collections, which its page in the manual does not say.
- **Command:** `./run.sh top-unkept`

## ranges-3. A batch that fits its 32 MB refuses half of its items (small)

- **Breaks:** the documentation of `Result`: "those that need more are read again, to divide what is left". It is an error, and no wrong answer.
- **Trigger:** `GetRecords` for 10,000 records, of which 5,100 have 4 KB and the others do not exist. That is 20 MB.
- **Expected:** all of them, since what is left gives each 6.5 KB. **Got:** `ErrTooLarge` for all 5,100.
- **How often:** 3 of 3. **Control:** 4,000 such records.
- **Cause:** `internal/query/batches.go:110` reads again only if the share would more than double, so never if half of the items are over it.
- **Fix:** allow one more round whenever the share grows, or state the rule.
- **Command:** `./run.sh batch-share`

## What held

Each is a case of `run.sh`. `model` and `sinks` need `duckdb` in the path, and `sinks` needs PostgreSQL and root. Faults were kills, pauses and deleted indexes, one node at a time.

- **`model`:** some 50 rounds and 50,000 answers, on one, three and four nodes, with up to 1.7 million entries (`HUGE=6`).
  - It compares `Count`, `Best`, `ScanPage`, `ScanEach`, `GetRecords` and `RecordLists` (with bounds, cursors, `With`, `Without` and binary keys), and Larkfeed's search, `sort=top`, `hits` and `active`.
  - Histories have loads, gaps, hiding, deletions, dropped and regained collections, and new versions of an app with `Collections` and of one without.
  - First-seen times agreed in three consumers of the feed, both apps' indexes, batches and the export, also with refused records (`BULKY=10`) and changes of many pages (`PAD=1500`). The scrub accepted them after a restore (`SCRUB=1`).
- **`race`:** 2,400 answers of `Count`, `Best` and `ScanEach` on five nodes, beside commits and 33 faults. Each showed every repo at one moment.
- **`sinks`:** PostgreSQL and `export --follow` had the mirror's times through kills of both, faults of nodes and two restores.
- **`upgrade`, `mixed-6`:** searches through a rolling upgrade from 886c3343 and the raise; batches before the raise; that release's `export` against version 7.
- **`jetstream`:** 32 rounds of hidden hosts, purges, returns and failing hosts. No replay sent a record of an account that was not served, and every client ended exact.
- **`damage`, `hidden-damaged`, `hidden-mended`:** damaged packs on a lone node failed only their own items, and lost times rebuilt the apps. A hidden damaged repo marked counts `parked`, and reached the app once it was mended.
- **`handles`:** no wrong verdict on four nodes under faults. **`batch-large`:** one account's large records never failed a whole batch.
- **`junk`:** the index and a reading of the posts agreed on 680 queries in odd Unicode. 6,500 odd cursors and ranges gave only 200 or 400.

Not tried: labelers (the change to their reconnects was only read, and no search met a label), ClickHouse, partitions other than by pauses, and `Count` at its bound of 30 million.

## Leads

All but the first and the last are from reading.

- Seen once: `hits` that is cut short among posts of one microsecond gives that time as `reached`, and its oldest bucket then lacks the rest of them (26 for 37).
- A batch does not wait for a returning account, as the single call does (CORE-16). It gives an item's error that no exported value matches, and `examples/appview` then leaves the record out with no mark.
- `Handles` asks once for a handle that two accounts claim, expecting the first (`internal/handles/many.go`). After a handle has moved, the old account stays `verified` and the new one `invalid` for up to ten minutes, where `Handle` would look again after ten seconds.
- Between the mending of a hidden repo and its replay, no mark says that an app lacks it. That is counts-10's cause.
- Search does not fold the Turkish dotless i, so `KIRMIZI` misses `kırmızı`.
- With a wrong machine clock, the feed's `time_us` is the machine's and `first_seen_us` the servers', so a record can be seen after it was logged.
