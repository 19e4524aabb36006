# Refusals at a far, fast host

`first-load/far-host` has one host, 200 ms away, with two equal counts of 20,000 requests in 10 s. Three runs had 410, 2,193 and no refusals.
We traced every report that reached the budget, and found two causes. Those first runs were not traced, so we cannot say which they met.

## Two counts passed for one

Two routes are proved to be counted apart when a later request finds more left than an earlier one did. A reply was compared only with the other route's latest.
At 2,000 requests a second that one always overlaps it, so their order was unknown. The proof could come only in the first moments, and only from replies to one node.
A single node got it in each of five runs. Three nodes got it in neither of two.

One ledger then followed both counts. In the trace, a lone request on the quiet route showed a fresh window of its own, 1.5 s before the end of the spent one of `getRepo`, and 141 downloads were refused.

Each batch of permits now remembers the other route's latest reply at the time of its grant, which is earlier by construction.
In the model, four seeds had 0, 840, 394 and 0 refusals before, and have none.

A refusal still voids the proof. If the quiet route is then asked only in the last two seconds of a window, it can open that window once more.

## A stall passed for a longer path

A request's lateness is its time beyond the fastest, and the fastest crept up by a 4,096th with every reply. So 3,000 replies from one stall could double it,
the stall was forgotten, and the next window was opened early. It takes three nodes, as one has at most 1,024 requests under way.
In the model a stall of 300 ms as a window opens cost 2,998 refusals, and now costs none. Only 128 replies in a round trip raise the fastest, which is 3%.

I first allowed one step in 10 ms. That also cured it, but it changed the timing at slow hosts, and two model tests failed. It was dropped.

## Runs

The simulator was stopped for 600 ms at the opening of every other window. Each row is one run on a busy machine.

| Code | Nodes | Refusals |
|---|---|---|
| Before | 1 | 0 |
| Before | 3 | 196: 55 at a window that was opened early, and the 141 above |
| One step in 10 ms, and nothing else | 3 | 194, all from the confused counts |
| Both fixes | 3 | 0 |

Without such stops, two runs of three nodes had no refusal and used 97.5 and 97.9% of the allowance.
`stampede` then used 99.4% with 0.24% refused, and `stampede/hidden-count` 98.1% with 0.10%, in one run each.
Before the fixes, and beside other runs, `hidden-count` had failed once: a small host finished 12.9 s late, where 10 s are allowed. That was not traced.

## Found and not fixed

- One node used only 81 to 90% of this host, in three runs beside other work. It made 5,000 to 7,500 requests in the first window, because its requests under way grow slowly from a few.
- `TestAnAddressThatIsRefusedAloneWaitsAlone` passes by the luck of its seed. Before these fixes, 52 of 60 seeds used under 95% of the allowance, and some about 55%.
  Those that I looked at had learnt a pace from the refusals of the one address. That wastes allowance, and breaks no host's limit.
