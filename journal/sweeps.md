# Sweeps: ten minutes with a listing that takes 560 s

28,000 pages at 50 requests/s leave 40 s of the ten minutes for noticing the quiet, for repairs and for
all waste. Read one page at a time at 550 ms, they take over four hours.

## Where a range ends

Cursors are opaque, so a range cannot compare its cursor with the next range's start, and after a deletion
the two are never equal. We considered saving the DIDs at each border. But if the host's cursors are
positions, a deletion moves the next range's start past those DIDs, and the rows between are read by
nobody. So every range first reads one page, and a range ends on meeting a DID that a later one read *in
this listing*. Without deletions that wastes no request. The tests run it against cursors that are keys,
are positions, fail, expire, and silently mean "start again".

## Ranges must be even, and must stay put

If one range is a tenth longer than the rest, its last 60 pages are read alone, which takes 33 s. So cuts
come from every cursor of the previous listing, not from a sample. But a new cut moves some pages from the
start of one listing to the end of the next, leaving them unread for twice the cost. So we cut again only
when the longest range is 3% over the mean, or the allowance has changed much.

With fixed ranges and listings back to back, every page is read every 560 s whenever the quiet began. That
covers revisions. A vanished account shows only at the end of a whole listing, so a long listing also starts
again when its host goes quiet, at most three times before one is allowed to finish.

## When

The first thought was that a costly listing needs a long silence first. It is the reverse: the customer's
host has only 40 s to spare, and a false alarm is cheap, since the listing turns gentle when commits resume.
The threshold is 1.5 s plus a tenth of the cost or of the time to spare, whichever is less.

A lost commit leaves no trace of its host, and an owner sees only the commits of shards that it leads. So
when the whole stream goes quiet every host is listed, and a listing that differs from the last one counts
as activity. An idle host's interval grows to eight minutes: 30,000 of them cost about 125 requests/s.

## Figures

| Run | Result |
|---|---|
| Made-up clock: 28,000 pages, 50 requests/s, 550 ms a page | whole listing 565 s after the quiet; with nothing announced, no page unread for over 563 s |
| `quiet`, seeds 1 and 4 (100,000 repos, 100 hosts, shared machine) | converged in 10.9 and 10.6 s, no needless fetch, no refusal |
| `quiet/long-listing`, seed 1 | **608 s, a failure**: each window began 550 ms late; see [host-budgets](host-budgets.md) |
| The same after the fix, seed 5, with pages of 300 ms to shorten the first listing | 581 s, of which 560 s are pages and 15 s are 30 repairs |

A new owner did not know the cursors of a first listing's earlier pages, so after such a failover
the second listing read that part in one range. That was [fixed later](bugs/second-listing-in-one-range.md).

## A host that was never swept again

The independent check restored a backup under load, and seven of twenty hosts were still "sweeping" eleven minutes later. Their
goroutines all waited in the pacer, for a strained replica, on an idle cluster. My first guess was a follower stuck behind its leader,
and one node did have an applier fewer than groups; that was only the membership group, which had had nothing to apply. What ruled
it out was that every repo had loaded, which a shard strained for good would not have allowed. The calls were waiting on a *former*
leader: its last reading of the strain is never refreshed, and they ran under the caller's context. Every call on a leader now ends
with the lead. Clearing the reading alone would have cured this wait and left the next one of its kind.

## Listing everything at the worst moment

`cold-restart` at 4M repos filled the simulator's cores while the nodes were catching up. The nodes' logs showed a suspected loss twenty
seconds *before* the kill: the stream had been empty during the backfill, and its first frame was not number 1. That forced a listing of
every host, which is replicated, so the restarted nodes resumed it at full speed. A first frame after an empty window is now no loss.

Reading the schedule for this showed a second way to the same place. A node that has just started has heard no commit, and after 1.5 s took
that for a calm stream: in the test rig it made 201 requests in its first 15 s, where a gentle listing makes 22. It now assumes a busy stream
for 15 s, or until its first commit. Holding all listings while the stream is behind was not built, since a listing of 560 s has no time to lose.

## A stream that is never quiet

The real stream never goes quiet, so the gentle listing is the one that counts. At 3% of an allowance and 5,000 rows/s a node, 46M repos took
2.6 hours on one node (arithmetic), and the status hid that by giving only the cost at full speed: 50 s for a listing that took 1,670.

Raising both constants would make every small host's listing three times as dear for no gain. Instead a listing is measured against an even
schedule of 20 minutes, and only a page that is late by it may use 9.5% of the allowance and pass the node's limit. The largest real host, 1,140 pages
at 10 requests/s, needs exactly that.

On the made-up clock, with the node's shared rows all taken by others, twelve runs gave at most 29 minutes between two readings of a page, and we took the margin for real.
Forty runs gave 25 to 31, four of them over the half hour. The first guess was the five minutes that a due listing may wait; without them it was still 25 to 32. The cause
was that the ranges raced for each turn, so a page could come early in one listing and late in the next. Each turn now goes to the first range that waits, which also
keeps the order when the ranges are cut again. Thirty runs then gave 21 minutes each, also after the first listing.

For 46M repos this is 38,000 rows/s over the cluster (arithmetic); what that costs in CPU beside a burst was not measured.

`quiet/never` has since run that host at full size and in real time. The last of 200 lost commits was repaired after 24.6 minutes, not 21, and a listing took 1,230 s.
A listing was already under way at the loss, and had begun under the higher limit of the load. One request was refused, as the limit fell.

Passes, parts and the look at every host in each tick have since been [replaced](many-hosts.md).
