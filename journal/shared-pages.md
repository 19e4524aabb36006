# The feed during a first load

**Problem.** With two consumers, the feed took 15% of all CPU in a first load, and 10% at 15,000 live commits a second. A slow node made its consumers' pages itself.

Small runs have three nodes and the simulator on four busy cores: 60,000 repos in 16 shards, beside 300 to 1,500 commits a second, with one consumer of heads and one of ops in four parts.
Shares are of the three nodes' CPU over 40 s. Each figure is one run. Lag and wall time varied too much there to compare.

## Where it went

- **Tails, 5%.** After every Raft entry, each node read the header and the new rows back from the store. That is a snapshot and a seek in every level, for a few rows.
- **Pages, 8%.** A consumer that had caught up was granted repos ahead. So each load took it to the store, for a page with a snapshot, two headers, the consumer's row and four iterators.

The floor is a seek for the state and, with ops, two for the records: by estimate 25 µs a repo and consumer.

## Changes

| Build | Feed | Tails | Making pages | Asking for them, and rendering |
|---|---|---|---|---|
| 39da95b2 | 15.3% | 5.1% | 5.6% | 2.4% |
| Tails from the applied batches | 15.3% | 2.2% | 7.4% | 3.6% |
| And loads gather for 0.5 s | 9.3% | 2.0% | 3.6% | 1.5% |
| And no second page, and gathering through pauses | 8.1% | 1.9% | 2.9% | 0.8% |

The last row also has other work's gains, and loaded 49,000 repos in its 40 s, where the first had 28,000. Its pages had 50 repos each, where those that are granted ahead have 2 to 5 changes.

**The tails' gain alone was nothing,** which I had not expected. Probably the quicker tail sent consumers to the store more often, for smaller pages.
Without loads it stands: in `ramp.toml` on separate machines, the feed fell from 10.0% to 4.3%. In the main job at full size it fell from 11.4% to 6.8%, without the last row's changes. Those builds differ in much else.

**Gathering.** While a shard downloads 8 repos a second, none is granted ahead. Their entries are passed over in memory, and so are no longer in the way of commits.
A commit of a waiting repo brings the grant at once, so it is late by one Raft entry, and comes inside the snapshot. Other downloads reach the consumer up to 0.9 s later.

- The first version counted load numbers. Many new accounts a second would then have come as snapshots, so it counts downloads.
- It also stopped after one quiet second. A shard's loads come in runs, and each grant ahead that followed lasted for hundreds of pages.
- A page ends with its grant, so a second page was read only to find the end of the log. The reader now goes back to the tail.

**Headers.** Tails and pages decode only the log's part of a header, in 1.3 µs against 3.5 (`BenchmarkHeader`). No row of the table has that.

## A slow node

A node that is unfit or relieved, or whose replica is behind, takes its tails in one stream from each leader, and asks the leader for pages first. Those paths existed for shards that it does not hold.
Before, a replica that lagged cost it a call for every entry of every shard, and one that kept up made the pages.

The first version also took a slow barrier for lag. A slow *leader* causes those too, and would have been sent everybody's pages. Now only the time to apply counts.

With that forced on the node that served the consumer of heads, and which kept a third of the leads, the feed fell from 11.4% of its CPU to 7.7%, and making pages from 4.5% to 2.0%.

**No run showed the gain on a node that was really slow.** With a sixth of its time, the node called itself failing, and its consumers left. With 0.4, it kept its leads, so nothing was passed on, and the feed took 15 to 16% with or without this change.
With 0.3 it was unfit three times in a minute, and got leads back in between. Timed commits were at most 2.1 s late in all of these. A slow node's share of the pages thus follows its leads.

## Left out

| Idea | Why not |
|---|---|
| Keep a small repo's packs in the tail | It reaches the floor with no wait, but ties the feed to the layout of a load's batch, and does nothing for a node without the replica. |
| Send heads from the load's entry | It saves the state's seek, 0.5%, but would miss a mark that another connection has stored. |
| Hand batches to the tail with no call | The call and its wait are 0.4 to 0.9%. They are also what makes a node that is cut off fall silent. |
