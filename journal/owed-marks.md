# A shard counts what its apps are owed

**The problem.** An order returns when the account's status is saved. The apps' counters follow in a later change, which takes seconds for a large account and could take hours for a large host. Independent tests saw wrong counts with no mark in that time. [Marks](whole-answers.md) came from the shard's header, which did not know of such work.

## Options

Only the chosen one was built.

| Option | Why not, or why |
|---|---|
| The order waits for the apps | `unhide` of a large host would not return for hours, and one app's failure would hold it for ever. It does nothing for an account that returns by itself. |
| An index of such repos, read with one seek | It needs no count of the old ones. But every read would step over the deleted rows of a host's order. |
| A flag in each state, summed in the header | It changes the row of a state, and misses what was owed at the raise. |
| **Sums in the header, derived from the states** | Chosen. `Header.Count` already sees every change of a state, and a read already has the header of its own snapshot. |

Every such repo has work in hand, and so a row among the timers. A leader whose header lacks the sums reads just those states before it serves. Until cluster version 8 the sums stay in its memory, so each lead counts them again, and reads get no mark. A shard stores them with its first entry after the raise.

The mark is a new reason, `accounts`, since programs wait for `unloaded` to end. Listings and exports read records, which are right at once, so they do not get it. An app's read takes it from its own shards and never from the shared census, so it ends with the entry that makes the count right. A ranking keeps it like any other.

A state does not say whether the operator or the host caused its change. So a deactivation marks counts too, for as long as its withdrawal takes. That was once a reason against a mark. How often a mirror of the whole network has it has not been measured.

## What it costs

CPU time and allocations of one process for a request over HTTP, with 64 shards, 200 repos and no traffic. Three runs of 600 requests each, in turn, on a very busy machine.

| Read | Before, µs | After, µs | Allocations before | After |
|---|---|---|---|---|
| One count | 377 to 569 | 366 to 592 | 783 to 798 | 780 to 788 |
| `Records` of 25 repos, which now carries marks | 435 to 627 | 442 to 605 | 976 to 994 | 983 to 1,000 |
| A search | 1,316 to 1,535 | 1,355 to 1,890 | 2,498 to 2,509 | 2,500 to 2,556 |

The times are too noisy to tell apart, and the allocations differ by under 2%. Under traffic, `Records` also decodes the header of each of its shards that has been written since the last read. That was not measured.

## What it leaves

`track` just after `untrack` calls the purge off, and hides the copy until the host answers. Its state looks like that of any deactivated account, so counts lack it with no mark. Telling them apart needs a flag in the state.
