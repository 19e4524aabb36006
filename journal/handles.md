# Handles are checked when somebody asks

**Problem.** Two accounts can claim one handle, and no read told which was true. Only Tap's channel checked, and it called a handle invalid when its server was merely down.

The mirror holds every account's claim. What it lacks is the handle's own word, from DNS or the handle's site. The rows below are arithmetic; only the last was built.

| Design | With 40M repos |
|---|---|
| Check every handle, and store the verdicts with an index | 4.6 days a pass at 100 requests a second, most of them to one server. A verdict is then days old. Rows to replicate, back up, erase and migrate. |
| Store an index of claims, and check on demand | The index adds nothing: the handle's answer names the one DID to look at. |
| On demand, at one owner for each handle | One budget and one answer for the cluster. But a read then needs a second shard to be up, and a hop. |
| On demand, on the node that was asked | Nothing stored, and no work while nobody asks. The first read waits for a lookup. |

The price is that the budget grows with the nodes, and that two nodes can differ for ten minutes about a handle whose word has changed while both accounts still claim it.
Only the handle's word is remembered. The claim is read afresh each time, so a change of handle, a takedown or an erasure holds at once, with no invalidation.
An answer that does not verify is asked for again after ten seconds, so a handle that has passed to a new account works soon.

## Unchecked is not invalid

A handle is invalid only on a clear answer: another DID, two DIDs, or no record together with no site, a 404 or a page that is no DID. Silence, a failed DNS query, any other
status and a spent budget leave it unchecked. `describeRepo` has only a boolean for this. It says false when the handle's servers fail, since a dead domain would otherwise make
the repo indescribable for good, and it gives a 503 when the cause is the node's own budget.

## Strangers now choose the names

- A wildcard domain could take the whole budget, or be sent all of it. The names under one domain get half. That is by the last two labels, so all of `co.uk` shares one half.
  Somebody with many domains can still use up a node's budget. Remembered handles and DIDs keep working.
- Tap's channel has its own checker, since its backfill would take the readers' budget for days.
- A name that leads to a private address gets the answer of one that does not exist. A redirect may not choose the scheme or the port, which `--allow-net` would leave open.
- `describeRepo` builds the DID document from the held key, host and handle. Fetching it would let strangers spend the directory's rate limit, which repairs need.

Orders and subscriptions still take only DIDs: they last, and a handle can pass to somebody else.
