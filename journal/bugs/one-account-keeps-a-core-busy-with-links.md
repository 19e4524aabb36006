# One account can keep a core busy with backlinks (open)

**Found by** the list of known bugs (K140). An independent, model-run test replaced a record's 90,000 links once a second. That took a core, and another account's commits still took 0.1 s.

The work is in proportion to the links: each needs a read and three writes. A repo's commits apply one at a time, so an account can take about one core.

| Option | Why not |
|---|---|
| Count only a record's first links | It was [built](../backlinks.md), and gave short counts with no sign. |
| Hold such a repo to a share of a core | At a quarter of one, the account falls behind by three seconds in four, for every app and consumer. Its inbox then overflows, and each repair does the work again. Its deletes would wait too. |
| Make a link cheaper | That moves the figure, and the account sends more. |

So one of three must give: exact counts, five seconds for every repo, or the core. The core costs no answer.

We first advised `untrack`, and [that failed when it was run](../finds/growth-manual.md#the-cure-that-failed): an order waits in the repo's queue, behind all its commits.
