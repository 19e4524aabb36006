# The manual dropped promises, and contradicted itself

Found by an independent, model-run listing of the promises.

- **How it showed:** Rewrites had weakened or dropped promises, and 23 pairs of statements disagreed.
- **Cause:** Shortening a page removed facts that still held, and a summary kept a rule without its exception.
- **Fix:** Each dropped promise was looked up in the code or its test, and stated again if it held. No time was measured again. Each summary now has the exception, or links to it.
- **Test:** None can judge prose. Package `docs` checks the links, alerts and routes.

These were not brought back:

| Promise | Why |
|---|---|
| Five seconds through every fault; the earlier figures of speed | Later runs missed them. |
| Commits go on without the directory | No key can be checked after 15 minutes. |
| `/readyz` means that another node may stop | `/restartz` has that job. |
| A majority of copies always suffices | A pair that loses a voter waits. |
| Under 0.5% of refusals; three quarters of an allowance for repairs; retries within four minutes | They are up to 1.7%, two thirds and eight minutes. |
| An erasure waits 30 s for consumers | One that counts needs its deletes, so it gets a day. |
| `replace=true` works after any restore; a returning account's records always reach Jetstream | The reference gives the exceptions, and no fix has removed them. |
| A wrong clock delays no repair | A server's wrong clock is an open bug. |
| Tap waits 5 s for a handle | No record waits for that check now. |
| A purged account's index entries are never read | Not confirmed. |
