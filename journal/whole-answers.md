# Who says whether an answer is whole

**The problem.** Each feature remembered by itself the states in which the mirror lacks data. Counts knew of a refill, but not of what it had gone without. Exports knew of both, but not of a change of collections. Listings and backups knew of none.
Independent tests found six short answers with status 200 (K101, listed-3, listed-10, restore-14, restore-15, K116), and two failures where a marked answer would do (listed-8, pages-3).

**The rule** is in docs/concepts.md. `Recovered.Partial` says what is lost, and `query/whole.go` applies it at each shard. `query/gaps.go` says what is not fetched yet, notes that on the request, and `httpjson` writes the header.

## Options

None of the rejected ones was built, and the cost of the chosen one has not been measured.

| Question | Chosen | Rejected |
|---|---|---|
| How a node learns of gaps | One reading of all shards' headers, shared by its requests for 2 ms a shard | A flag in each shard's answer is exact and needs no further round, but changes the encoding of every read, so it could not work before the raise. A reading for each request doubles its barriers. |
| An order for more collections within those milliseconds | A mirror of some collections also asks the first shard, once a request | To ignore it: a count of 0 right after `collections set` would be unmarked. |
| An export during a change of collections | It is marked | A refusal would never end while one host is dead. |
| A backup of a shard that lacks what it had | It waits 20 s, and fails | To carry the state through the backup keeps backups going, and is the better end. It needs a field in files, archives, chains and salvages. The refusal also keeps a short backup from displacing the last whole one. |
| A damaged repo in a listing by collection | Left out, and marked | To list it would be a guess. |
| An account that returns | Reads of it wait for the replay | A mark would be on nearly every answer of a large mirror. |

## What it costs

- A recovery of a whole-network mirror meets dead hosts, so it needs `--accept-partial`. There is no backup until then.
- A shard with a loss, accepted or not, asks the hosts' owners again each minute, and a new owner lists its hosts again.

## What it leaves

- Below cluster version 6, a return to the older program loses the mark `loss`, and a restored salvage of a refill marks reads instead of failing them.
- A host whose first listing has failed marks answers only if a relay lists it, since anybody can name a dead one. A new host can go unnoticed for up to 10 s.
- `listRepos` calls a returning account active before the apps have it.

## A mark belongs to its data

Marks were taken when a request came, from whatever was at hand. These answers were short and unmarked:

| Case | Cause | Now |
|---|---|---|
| A ranking made during a load (top-1) | It got the marks of the moment of asking | It keeps those from before and after its views were opened. `Engine.Partial` includes them. |
| A count just after `track` (retest-5) | A census without gaps was reused for 2 ms a shard, unless the mirror was chosen | Only a census that began after the request can say that there are none. One with gaps is still reused. |
| A request that reads again later, or twice at once | It was marked once, and a second read could pass the first one's census | Marks last 100 ms, and reads wait for them. |
| A listing that ends during a census (by reading; no test) | The headers were read before the listings, so its repos were in neither | The headers are read again after the listings. |
| A read that waits out a recovery whose loss is then accepted (by reading; no test) | It was marked before the wait | Losses are also noted after the read. |

A flag in each shard's answer would be exact, but needs each shard's header at every read, since every entry rewrites it. A census costs the same once for all the requests that wait, and only one now runs at a time.

**What the new census costs** (measured: one count over HTTP, one node, 64 shards, 4 cores, a whole mirror; two to four runs each, on a machine that was busy, most of all for the last row, beside which the first took 0.25 to 0.36 ms and 101 to 111 µs). A mirror with gaps, as one with dead hosts is, pays nothing.

| | One client | 32 clients, a request every |
|---|---|---|
| A reused census, which was wrong | 0.28 to 0.34 ms | 83 to 92 µs |
| A new one, with a call and a barrier for each shard | 1.7 to 2.2 ms | 149 to 181 µs |
| One joint call, which recalls the headers of shards that have not been written | 0.39 to 0.70 ms | 115 to 300 µs |

The second row was the proposed fix, untimed, and it holds until the raise to version 7. On a cluster, a follower also pays a second round trip for the barrier; that was not measured.
Letting requests gather for 2 ms between censuses gained nothing that showed (178 to 189 µs), and was taken out. To have `track` wait out the reuse would cost reads nothing, but every order that opens a gap would have to remember to wait.

## Each shard's part carries its gaps

The new census for each request was exact, and too dear for reads. So an app read again takes a recent census, for what no shard knows (listings, losses), and asks each of its shards for that shard's own gaps, from the snapshot that it reads (`query/marks.go`).
A part is short only if its own shard has a repo that waits, is parked, or lacks a collection, and the header in the same snapshot says so. Headers are recalled until the shard is next written.

- The request names how many changes of collections the census knew of. A shard with another count says `collections`. That also closes the narrowing which landed between a census and its read.
- A read of all shards no longer asks the first shard about collections, since it is among them. That round is saved against the last release.
- A count's answer is a list of numbers, so its gaps follow as one more. A new call would have needed the old one beside it until the raise.
- Before version 7 the question is in an unexported field, so it reaches only the caller's own node. That is all of a read on up to three nodes. For parts from elsewhere a new census follows the read.
- A ranking takes the recent census, and its own gaps. Listings of repos keep the new census, which is small beside their work.

Nothing is stored, so hiding, erasure, backups and recoveries do not touch it.

**A new host** went unmarked for up to 10 s, since a node rested that long between questions about listings, each of which visits every host. The rest is now the owner's, who ends it on adding a host. Every census asks, so the window is one census, 2 ms a shard.

**Measured:** one count over HTTP, 64 shards, a whole mirror, one commit a second. The programs ran side by side on 4 cores of a very busy machine, and were measured in turn, three times for 2 s.
The figures are the median CPU of all nodes for a request, in µs. They include the idle work, which is most of it for one client on a cluster.

| Nodes, clients | The last release | A new census | Carried gaps | The same before the raise |
|---|---|---|---|---|
| 1, 1 | 688 | 858 | 548 | 620 |
| 1, 32 | 278 | 450 | 297 | 319 |
| 3, 1 | 4,952 | 9,725 | 4,501 | |
| 3, 32 | 982 | 1,297 | 1,031 | |
| 5, 1 | 11,191 | | 13,512 | |
| 5, 32 | 2,361 | | 2,367 | |

Runs of one program differed by up to half, so the first and third columns cannot be told apart, except perhaps for one client on five nodes. At 50 commits a second on one node they were 430 and 416 µs, and the new census 642.
