# Tap's webhooks, from a cluster

## The problem

An app on a serverless platform cannot hold a socket, and Tap posts to it instead: one event to a request, a 2xx as its ack, and retries after 1, 2, 4, 8 and then every 10 seconds.
A live event waits for its repo's earlier ones. Tap has one process, and starts a goroutine for each event in flight.

## Who posts

| Option | |
|---|---|
| A separate program that reads `/channel` | It needs a supervisor and a standby of its own, and `TAP_WEBHOOK_URL` would not just work. |
| Every node, as one more client of the queue | The queue offers a late event to another client. Its second request could then reach the app after the repo's next event. |
| **The hub's own node** | Chosen. Order, ids, shedding and saved acks are the channel's, and no event crosses the network twice. |

Only the last was built. A hub posts under a lease of 3 s, renewed by reading that it still holds the consumer, and a new hub first waited that long, until [the hold](tap-hold.md) covered it.
So each new hub costs a pause of 3 s. A request that the app has already begun cannot be recalled, in Tap either.

## Bounds

There are 128 requests at once. An event that waits for its retry holds none of them, or 128 bad events would stop everything.
That alone would flood an app that is down: the queue holds up to half a million events, each due every 10 s. So once 128 requests in a row have failed, each failure is followed by a second's pause.
Retries and new history then take turns. With retries first, one backfill of over 1,280 events that always fails would shut all others out.

Redirects are failures. Tap follows them, and Go turns most into a GET, so a login page's 200 acks an event that nobody saw.

## Speed

The app is one Node process that checks the password and parses each event with `@atproto/tap`. It shared three cores with the node, in one run (`BenchmarkWebhook`).
52,000 records took 12 s, and 809,000 took 85 s, which is 9,600 a second. The app starts after the load, so both include the wait for the first events' retries. We did not profile which side is the limit.
