# Deadlines do not use the date

**Problem.** A node's clock ran an hour fast and was put right, and repairs waited for that hour: stored deadlines were
dates. A failover from a node with a fast clock did the same. With a clock ten minutes slow, every commit was "from the
future", and nothing said why.

| Option | |
|---|---|
| Notice the jump, and rewrite the deadlines | Needs a scan of every timer, and misses a jump across a restart or a failover. |
| Distrust a deadline that is too far ahead | A wait of six hours is legitimate, so an hour's error hides in it. |
| A clock for each shard (kept) | It starts at the later of the date and the last leader's reading, and then counts monotonic time. One field in the header, which is written with every entry anyway. |

After such a fault the shard's clock stays ahead. That costs nothing, except that it is subtracted wherever a time is shown,
and that downtime does not count towards waits until it has used the lead up.

Searching for every conversion to Unix time found six more: the time of a host's last commit (a clock put back made the
stream seem to flow for an hour, which held back every listed revision), the age of a connection's frames and of commits in transit, the log's stall
timer, the spacing of entries, and the full disk's warning. They now pass through `clock.Steady`.

## The true date

Only the refusal of future revisions needs it. The median of the stream's revisions was rejected as a source, since it is
the very thing being judged, and is old during a replay. Strangers' `Date` headers were rejected because host names are cheap.
The relay and the directory are already trusted with more, so their `Date` is used, and only when all agree that the machine is behind.
The date is never put back on their word: a proxy with a slow clock would then stop the mirror.
