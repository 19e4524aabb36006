# The actor derives its work from its state

**Problem.** A repo can be waiting for a key, a status check, a fetch, a parked app, a purge or a replay,
several at once, and its leader can die between any two steps. The first sketch was the usual one: an event
goes in, and a list of effects comes out ("start a fetch", "look the DID up"). Listing what a new leader
would have to reconstruct showed the flaw. Every effect needed a durable twin and a recovery path of its own,
and each pair of effects was a race. That sketch was never coded.

**Choice.** Events only record facts: `Behind`, `Seen`, `Check`, `Distrusted`. Three pure functions of the
state say what to do: `Next` for the leader's own work, `Wanted` for the host's queue, `WakeAt` for timers.
`store.PutState` compares the old and new answers and moves the queue, timer and tally rows in the same batch.
So recovery is not a code path: a new leader scans the timers, and work in hand has the timer `Immediately`.
The state is a comparable struct, so "a listing that matches costs no write" is `==`.

**Smaller choices, and why.**

- *Numbered lookups, not timestamps.* "Was this answer requested after that `#identity` event?" is asked
  across leaders with different clocks. `Asked` and `Answered` need none.
- *An export entry never overrides a lookup.* It may be the older of the two. For a loaded repo it only
  prompts another lookup. That costs one request for each real change, and needs no comparison of clocks.
  This proved wrong when documents lag: see `identity-order.md`.
- *An unconfirmed deletion shows as `deactivated`.* Tap clients erase an account's data on `deleted`, and
  a replayed event must not be able to cause that.
- *The repo freezes after the download, not before.* A late commit can then still close the gap and cancel
  a 40 s fetch. Only the diff needs a base that holds still.
- *Pending writes are searched, not indexed.* One op in 25 needs an earlier value. A map for each commit
  would have taxed the other 24.
- *Creates are not checked against the stored copy.* The proof shows that the path was absent in the held
  root. Only an owner who signs an illegal tree can get round that, and the scrub finds it. Checking would
  cost a pack read, about as much as the signature.

**Wrong guesses.**

- That a listing which is ahead of us by more than three seconds means a lost commit, as long as our reader
  is not replaying. On separate machines, backfill downloads congested the relay's connection. The frames sat
  in the network, the reader thought itself live, and more than a hundred repairs folded commits that had
  never been lost. The answers were right but the promise of one commit at a time was not kept. A hint now
  also waits while the commits that are arriving are older than it.
- That a host which the DID does not name could be ignored for an hour. With the reference PDS, an account
  that migrated during an outage stayed hidden for that hour. The stray listing now plans a lookup.
- That any applied commit should relax the backoff. On a host without `prevData` some commits prove
  themselves and others do not, and a busy repo was fetched 34 times a minute.
