# A deposed leader acknowledged orders that it never carried out

**Found by** the independent test of the core under node faults.

**How it showed.** An account was hidden, a node was paused for two seconds, and another node acknowledged `unhide`. `hide` was then sent to the paused
node, which woke and answered 200. The account stayed visible for good. That happened in 9 of 9 pauses, to nearly every order for that node's shards.

**Cause.** In the old leader's state the account was still hidden, so the order wrote nothing. With no entry to wait for, nothing made the node find out
that it had lost the lead. Any call on a leader that can turn out to be a no-op had the same hole.

**Fix.** `withLeader` confirms the lead with a majority before it runs anything. That covers every call on a shard's leader: orders, listings, the directory's export,
the relays' lists, marks of damage and backups. The hosts' owners do the same for `hosts.add`, `hosts.force` and `hosts.relay`. `hosts.permits` has its lease, and `hosts.report` only feeds the status page.

Committing an empty entry would prove the lead too, but it needs a sync, and cannot commit on full disks.

**Cost.** One round trip to a majority for each such call, with no write. The calls of one batch share it. A lone node pays nothing.

**Test.** `TestOrderSeeds` in `internal/virtual` gives a cut-off node orders that would change nothing, and allows no 200. It fails in its first round without the fix.
