# Host budgets: follow the host's count, and pace only what it does not state

The aim: 95% of each allowance used, under 0.5% refused, and never over a known limit from the whole
cluster. "Model" figures come from `internal/hosts/budget/host_test.go`, which drives the budget on a
made-up clock through delay, jitter and batching. The others come from `atsim run`, on a shared machine.

## Stated limits

Three designs were ruled out by arithmetic and never built. Take 50 requests a second in one-second
windows, 50 ms away.

| Design | Why not |
|---|---|
| A token bucket at the stated rate | Permits travel in batches and requests bunch, so it needs a margin of 3% or more and is still refused now and then. A pause is never made up. |
| Wait for `RateLimit-Reset` | It is rounded down to a second, and so is `Date`. Waiting safely loses up to two seconds of each one. |
| Reuse a permit one window after its reply | Safe under any jitter, but uses 1 / (1 + round trip + batching): about 92%. |

What we built is a ledger. Credit is the least `Remaining` seen in this window, less permits not yet
reported, and the window ends one length after its first request was *sent*. In the model that case uses
99.4% with no refusal, and 97.4% with 550 ms pages.

Spending a whole window at once would leave a repair waiting for up to five minutes. So backfill leaves
half of the allowance for the time that remains. Repairs leave a tenth, which is what lets a new owner,
knowing nothing of the window, send its first request safely.

Mistakes:

- A first margin of 2 ms at the window's edge gave up to 41 refusals in one run of the model. It is now
  a 150th of the window.
- We doubled the allowance for jitter at every 429 with headers. When `quiet/long-listing` lowered its
  limit, 128 requests in flight were refused, and every later window began 550 ms late. The listing
  converged in 608 s. A model of the same case used 93.7%; now it must use 98%.
- Telling a shared limit from two equal ones by a score that decayed flapped when both counts ran neck
  and neck (91.6%). Now a proof of separation stands until a 429 contradicts it.

## Unstated limits

The first version doubled until refused, backed off blindly from 100 ms, resumed at the mean rate since
the start, and climbed. Each row is 170 s from cold in the model, at 50 requests/s, four seeds.

| Window | Blind backoff | Probing at usual window lengths only | Both (kept, `b85c5b0`) |
|---|---|---|---|
| 10 s | 91.4-91.7%, 57-62 refused | 98.8%, 31-36 | 98.8-99.0%, 33-39 |
| 7 s | 95.9-96.7%, 61-68 | 92.0-92.2%, 33-36 | 97.2-97.5%, 32-38 |
| 1 s | 96.1-96.5%, 20-26 | 95.8-96.4%, 12-19 | 95.8-96.1%, 10-13 |
| 1 s with `Retry-After: 1` | 92.4-93.6%, 16-20 | 91.1-91.6%, 11-16 | 90.8-91.2%, 11-16 |

The first is in history at `4bdc018`, the second at `861401a`. The last row is still short of 95% in
170 s, and reaches it over 20 minutes: each probe costs a whole second there.

The model had endless demand, and that hid the worst fault. The first real `stampede/no-headers` run used
82%, on a machine so loaded that the mirror asked raggedly for its first seconds. The mean of such a
start says little, and with stalls added the model fell to 63-75% on eight seeds of twelve. Now a ragged
first cycle is followed by one run too fast on purpose, and none of 200 seeds is under 95% in five minutes.

Most refusals are the requests in flight when a limit is first met. That is why a distant host's rate
doubles more slowly, and why a stated window is spent at only three times its mean rate until the host has
honoured one (an overstated limit: 60 refusals before, 30 after).

An overstated limit is treated as a smaller ledger, not as a pace, because the window is known. One run
used 91.7% and kept a repair waiting 8 s: the refusal of a retest was heard after the next window had
opened, and was blamed on that one.

## Permits

Confirming leadership for each batch would need no lease, but about 10,000 read-index rounds a second with
64 shards. With a one-second lease it is three a second for each shard that has demand. A thousand hosts at
10,000 requests/s cost at most 100 calls a second between any two nodes.

Nodes ask for few permits at a time, so when a window opened, backfill took all that the *waiting* repairs
did not, and repairs that wanted the whole host got 73% of it. Classes below a recently served one are now
held to the mean rate, and repairs get 91%.

## Refusals on a starved machine

One chaos run had shown five 429s, and I suspected failovers. On an overloaded machine (eight runs at a time on 8 cores)
13 of 110 seeds had some. In each of the seven that I traced, the owner had not just changed: the refusals were the first
burst of a window that we opened 20 to 170 ms early. A host's window begins when its first request *arrives*, and we
believed a slow reply for at most 30 ms, to save the allowance of slow listings. Now the whole excess over the fastest
reply counts, and the whole round trip until eight replies in a row, none overlapping, have been timed: 16 from one stall once passed for the fastest in the model. A window ends by the best bound of any of its
requests, so this costs little: 96.9-97.3% in the model with 550 ms pages, from 97.3-97.5%, and no change elsewhere.

- Pages of a listing are timed apart. Beside quick requests each would look 550 ms late, 5% of a 10 s window.
- Believing only what exceeds the *usual* time (`d57aa9e`) needs no such flag, but is no bound: a starved machine raises the usual.
- Keeping one request back to scout for the new window is safe too, but wastes it in most windows: 5% of a limit of 20.

Afterwards none of 411 seeds had one. One run on another machine, at load 170, still had two in mid-window, just after the host had
stalled for 1.3 s while a node was being cut off. It was not traced, and the model does not show it. My guess is a request that was abandoned, and reached the host after later ones.
Two more runs, at load 230 and before the rule of eight, had some after stalls of 2 to 3 s. A permit of the previous window that is still unreported after
3 s is charged to neither window, which fits one of them, and is the next section.

Reading found two more ways, neither seen in a run. A report that a paused node delivered late could end a new owner's
one-at-a-time probing, or pass for proof that two routes have separate limits.

## A host that stalls

While a host took in nothing, each window passed with its permits unreported. After 3 s they were written off, and a whole allowance was granted again.
All arrived together when it woke. On the made-up clock, at 50 a second, a stall of 4.4 s had 50 requests refused, and one of 2.7 s with a failover had one.

| Option | |
|---|---|
| Keep permits open for the client's 30 s | Not built. A dead node's or a lost call's would take their share of every window for that long, and stop a new owner's probing. |
| The owner counts expired permits until the host answers a later request | It needs no message, and covers a dead node. But a new owner knows nothing, and an answer on one connection says nothing of another. |
| Each node says how many of its requests are over 2 s old, or of an earlier owner | It covers those two, but not a dead node, or a request that was given up. |

The last two are both kept. A request is often counted twice, which only holds back a host that is not answering anyway. They are taken from a window's
credit but do not delay it further by way of the reserve, or 26 lost permits of 50 would have kept out the request that clears them.
Now stalls of 1 to 20 s, of every connection or of one node's, with and without a failover, get no refusal.

The count is sent only when it changes. As first written, a lost call that said "none" would have left it standing for as long as that node
had anything else to ask; a gap in a node's calls now voids its counts. An unstated limit has no window to count against, and is not helped.
