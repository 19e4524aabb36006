# Testing apps, reading many prefixes, and the public types

## The test kit

An app could be tested only against the simulator, whose records a test cannot choose. There were two ways to do better.

- Call the code that runs apps directly, over a store in memory. That would be the faster way, but the kit would have to decide which change follows
  which event: what a deletion gives, what an `ActiveOnly` app gets, what follows a return. That is the actor's job, and a copy would drift. It was not built.
- Run a whole node on the disk and network in memory that the virtual-time runs use, with a small server as relay, directory and host. This was chosen.
  The kit only signs commits and waits for the node's own account of the repo.

| Step, on two busy cores, one run | First version | Final |
|---|---|---|
| Start | 31 ms | 42 ms |
| A commit | 15 to 22 ms | 2 to 14 ms |
| A new account, mean of 100 | 51 ms | 36 ms |
| A repair, three in a row | 0.55, 1.05, 2.05 s | 36 to 73 ms |

A commit was waiting for the 20 ms at which log entries close, so the kit's machine sets 1 ms. A repair announced by `#sync` met the growing wait after
each gap, so the kit orders a resync instead. What remains of a fetch is probably the pace at which a new host is first asked, 20 requests a second. We left that, since it is the real code.
`testing/synctest` would remove all these waits, but a test in a bubble cannot use subtests or a browser.

A withdrawal and a return come after the status is visible, and nothing showed that they were still due. `RepoInfo.Next` now names them, for operators too.

## Many prefixes

One call in place of 500 took a timeline from 2.6 s to 0.35 s (`BenchmarkTimeline`; the figures are in docs/performance.md). That is still 32,000 searches,
since any shard may have entries under any prefix. A prefix may therefore name its repo, and is then looked for in one shard, in the layers that have the repo: 15 ms.

A shard reads its lists one after another, each only as far as it can still change the page. A merge of all the lists at once would read fewer entries, but would hold a
decoded block for each list and layer, which no client's budget covers. It was not built.

Counters are split over the shards, so a listing is whole only up to the first place at which any shard stopped. Shares that cancel can leave a page empty.

## Larkfeed's reactions

Each like, repost and reply gets an index entry under its counter's key, where it had only the counter. The word index has no tag byte, and version 1 must stay
readable during an upgrade, so the entries lie under one reserved word hash. Reading the lists from the mirror instead would need a scan of every repo.

## The public types

`go doc` shows nothing of an alias. The engine cannot import the root package, which imports it. Moving the types to a public leaf package would have left aliases in the root,
where users look. So the root declares them, and converts at the boundary: one copy of each op's header, and none of its records. `TestThePublicTypesKeepInStep`
compares the two sides, and has caught a new method and a new field.
