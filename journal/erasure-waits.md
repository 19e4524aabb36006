# An erasure that waits for consumers

**Problem.** An erased account left the log after half a minute. A consumer that only counts, and was away for a minute, came back to `CursorLapsed`.
With `replace=true` it counted 5,199 for 5,160, so its only exact way on was to read everything again.

| Option | Verdict |
|---|---|
| Leave the entries in the log, and have other readers skip them | Every reader, the tails and the backup would need the rule, and one omission is a leak. Not built. |
| Keep only the purge's deletes | They assume the commits before them, which the consumer may lack. Not built. |
| Write each consumer its own difference | The mirror knows its ack, and its saved cursor can be further on. Not built. |
| **Move the entries to rows of their own** (kept) | The log is just what it was before, so other readers need no rule. A backup leaves those rows out, and their runs. |

**Who is waited for** is a function of the consumer's row, its ack and the purge. A list for each erasure could take 40 KB. The ack does not show
that a consumer lacks a repo, so the row has the highest grant. A consumer that was granted the repo and never read it is thus waited for, and is sent it.

**Traps.** A tail that is read after the move lacks entries, and a waited consumer would pass them from memory, so a tail starts anew after a move.
At the deadline, what is set aside must go before what is still in the log. A salvage took any run that the change log does not name for an app's, and so kept the deletes.

**Check.** Three nodes, a counter in Node, six of 100 accounts erased while it was away, and one node killed: it counted 198,317, as the mirror did.
