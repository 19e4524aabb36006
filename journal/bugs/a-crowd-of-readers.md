# A crowd of new readers used up a node's memory and cores

**Found by** an independent, model-run test of overload (overload-1 and 2).

**How it showed.** 1,200 Jetstream clients that came in one second took a node with 1 GiB to 1.5. With 2,500, one restart made them 20 s late.

**Cause.** Each new reader started a goroutine, a barrier and a call for each of 64 shards, none of them charged. Every change of lead emptied that shard's tail, which sent all readers to the store again.

**Fix.**

- Readers without a consumer begin in the tails. Those who come together share one barrier, so they still meet every hiding that was answered. Handshakes with a cursor share one reading too.
- A tail keeps its entries over a change of lead, unless the shard has lost writes. Consumers still check their timeline at a replica.
- A shard feed that needs the store is charged before it starts. When memory is short a reader has one at a time, and more only while that brings nothing. Calls and openings are bounded for the whole node.
- A new Jetstream client is refused while a sixteenth of the budget is still free.

**Tests.** `feed/crowd_test.go` and `jetstream/crowd_test.go`.

**Wrong guesses.** The shared barrier alone brought the clients from 18 s to 7 s, on nodes of one core with half the clients. The rest was the emptied tails.
And once the memory was bounded, newcomers filled it to the brim, so that 110 clients a second were cut off at their next event.
