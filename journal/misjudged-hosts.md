# A refusal is evidence, not a verdict

The first budget took every 429 for the host's limit, and every count in a header for the cluster's. Five
ordinary hosts showed that to be wrong. "Model" figures are from `internal/hosts/budget/misjudge_test.go`, on a
made-up clock. The others are of the real program against the simulator, on three shared cores.

## A few accounts are always refused

The refused request was retried as the probe, so the host never seemed to open, and fell to 0.1 requests/s.
The same held for 503: four bad accounts running made a host "down".

Each report now carries a hash of what was asked. A subject that is refused again, after its node was served in
between, is at fault itself. It is passed over from then on, and what it taught is taken back.

| Option | |
|---|---|
| Slow down only once a refused request's retry succeeds | Not built. A real limit would be overrun for as long as the retry waits in line. |
| Slow down at once, keep the old state, and restore it on proof | Kept. In the model 20 bad accounts leave over 90% of five minutes' allowance, stated or not. |
| Tell a request when it is a probe, and let it give up only after two refusals that were not | Built, and removed in "hosts: let a refused request make way, and test the odd hosts end to end". With all four downloads on bad accounts, they would take 48 probes in turn, up to 30 s apart. With the reference PDS's headers 180 good repos took 8.5 s, against 3.2 s (one run each). |

So a request gives up at its second 429, and its repo waits its turn again. At a real limit this gives a few repos a failed attempt.
Twenty different accounts that are refused in a row, with nothing served between, still look like a limit.

## One Retry-After

Ten requests and a pause of 30 s were read as 0.34 a second, to be raised by a quarter every 30 s. Nothing tells
that from a real limit except trying again, so a shutdown on thin evidence now teaches nothing the first time. If it was a limit,
the second cycle starts with a window and measures it better than the first could have. The existing cases still
use 95% with under 0.5% refused. A shutdown that fits a known limit is never forgiven, or each upward test
would cost two pauses. The rate may also double in each round from the fifth.

## A first request that arrives late

Two runs on starved cores used 77% and 86% of a host with no headers, and I first suspected the changes above. But the model gave 86% too, once its
first request was held up for 200 ms. The probe at 10 s came before the window's end, the next guess was 15 s, and the rate settled at two thirds.
After a slow first reply each guess is now made twice, the second time counted from that reply: 98% in the model, and 98.1-98.3% in four runs of three nodes.

## A hidden count over all methods

Bluesky's hosts allow 3,000 requests in five minutes in all, in front of a stated 3,000 and 6,000. Whichever route met the
429 was blamed. The listing, which had used little, learnt a limit of almost nothing.

The hidden window cannot be seen, and is out of step with the stated ones, so a third ledger has nothing to follow. Even spacing
needs no phase. The limit is what was served in the last window's length before the refusal. That is an upper bound, at most
twice the truth, and exact once requests are evenly spaced. Both routes then take turns in one queue, by class.

- Model: 98.5% used and 0.03% refused with five-minute windows, and 96.0-96.4% and 0.2% with ten seconds.
- Real windows, one node: 15 refusals in the first window, and then 9.75 requests/s for both routes.
- My first rule took any bare 429 at a host with two limits for a hidden count, unless the other route was seen to be served.
  A host that overstated only `getRepo`, with one-second windows, fell to 90.8%. Now the other route must be refused too, or idle for 5 s: 98.5%.
- The reference PDS sends the same headers without the hidden count, so it cannot be assumed. A host that has it is shut once,
  for up to four minutes of the first window, and repairs wait then too.

## Counts by address

Three nodes see three counts. Each reply that named another reset looked like a new window, and the cluster sent three limits. Two nodes' counts
also passed for proof that two routes were counted apart.

The test that tells two routes' counts apart now also compares two nodes on one route, and routes are compared only within a node.
On proof, the stated limit is kept by even spacing and a sliding count: 97.5% used in the model, and no span
of a window's length holds more than one request over the limit. An always-on token bucket was ruled out by arithmetic: with room for
the ledger's bursts, it allows two limits in one window. A ledger for each address would be three times as fast, and is what we promise not to do.

One address may also be refused alone. It then backs off by itself, and the others go on.

## Servers that should not be listed

- A relay is known by its `listHosts`. Asking every host would cost 30,000 requests, so only our own sources are asked, and any server that returns
  a page of 500. Counting rows that belong elsewhere would also catch another mirror, but a row's true host is unknown until its DID is looked up.
- A seed only offers first fetches, so one listing is enough. Its row has its own prefix, or a seed that is no longer configured would pass for a host.
- A failing host is asked again after a quarter of the time that it has been failing. Only one that was never listed nor heard on the stream may go past four minutes.
