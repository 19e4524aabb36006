# Rankings and windows

**Problem.** A top five over 373,000 counters took an app 43 CPU-seconds, by paging through them all. Counters never expired. Larkfeed's front page was a sample of the last 10,000 events, which is three seconds of the network.

## Rankings

A counter is split over the shards by who added to it, so its total is nowhere. Only the last design was built.

| Design | Why not |
|---|---|
| Totals placed by key, kept in order | Each addition becomes a write to another shard, outside the atomic batch. A load would pay for every follow. |
| A sketch in each leader | It estimates, copes badly with deletions, and is lost with the lead. |
| The top few of each shard, then their sums | Exact only if the leaders stand far above the rest. With 64 shards a total of 30 is shares of 0 and 1. |
| The largest shares noted in each layer's summary | The same doubt for each layer, and every merge pays. |
| Read every share in the background, and answer from memory | It trails. Writes pay nothing, nothing is stored, and so backups, erasure and rebuilds need no code. |

The node merges the shards' pages in the order of the keys. Once it has a full list, a shard withholds shares of up to the last leader's value over twice the shard count. What is withheld is then at most half of
what a counter needs, and only those with the other half are summed. With flat counters nothing is withheld, and the same code is a plain merge. The gain of withholding was not measured by itself.
A million additions are ranked in 0.3 s, and 30 million in 3 to 4 s.

Each node ranks for itself. One node for all would save work in a large cluster, but its loss would leave all without a ranking for minutes. A tenth of a core is the same for a node however many there are.
The price is that two nodes can give different rankings, each with its time.

## Counters that expire

We first thought of a time to live for a whole counter. An app would then keep a counter for each minute, and a ranking would have to join sixty prefixes. So each *addition* lapses instead. Its minute ends the row's key,
the rows of one counter lie together, and the store sums them as it does any counter. Reads decide what has lapsed, by the asking node's date. A merge drops rows ten minutes later, and only once a relay or the directory has
confirmed the date, since a replica with a fast clock would otherwise lose rows for good.

## What the random runs found

The checker compares both of Larkfeed's rankings on every node after each small run. Two of the first 20 seeds in virtual time failed.

- **A like was missing from a trend,** in a run whose clocks were two minutes off. Larkfeed ignored keys over a minute ahead of `Change.Time`, and a node that has just started may lead before anyone has given it the date.
  A key is now too new, or too old, only if the commit's revision says so too. `Change.Time` itself can still be wrong in those seconds.
- **A node lacked a ranking after 30 s.** The checker stopped at the first node that was not ready, and so woke them one after another; the route also read 50 accounts in turn. Both now ask at once.

We reasoned out both causes and did not trace them. Seeds 1 to 100 then passed.

## Left

Hashtags are still counted in the latest 500 posts. A window that counts accounts would need private keys that expire.

## A ranking that is 100 minutes old

At 27 billion records the followers' ranking takes five core-minutes, and so is renewed every 100 minutes (modelled).

| Way | Verdict |
|---|---|
| More of the cores | Every node would pay one core for ever, and still trail by ten minutes. |
| The engine keeps twice as many leaders, and sums those again | `Top` would no longer be from one moment of each shard, which apps have been promised. |
| Bound what any other counter can have gained since | Exact, but merges mix new additions with old, and an expiring counter of new follows is a new version of the app. |
| Read the node's index, and not each shard's layers | No gain: 0.13 to 0.18 s against 0.14, for the follows among 16M records. The index keeps a row for each shard's share. |
| Larkfeed sums its first 100 leaders for each request (kept) | The ten that it shows have their present counts and order. One is missing only if it has come from below the hundredth place since the ranking. |
