# Tap keeps `handle.invalid` when a check is dropped

**Found by** reading (handles-1). **Open.** No fix was built.

**Cause.** A check waits in the hub's memory. It holds the saved position for a minute, and after that a move loses it. Past some 290,000, a backfill's checks are not begun.

| Option | What stands in its way |
|---|---|
| Hold the saved position until the verdict | A site that never answers holds it for three days, and the consumer falls out of the log. |
| Make the backfill wait for room | Dead handles keep their room for an hour. If one in twenty of 40 million is dead, that alone takes 14 hours, by arithmetic. It mends no restart. |
| Sweep all repos from a stored position | The event needs an id, and ids are slots of the log. So the sweep must write an entry for each account, which the feed and Jetstream would get too, or a new kind of entry. |
| A second consumer of heads, read at the pace of the checks | The most promising, since load numbers never lapse. It needs ids of its own, and must follow `tap` through drops and restores. |

**Meanwhile** `/info/DID` checks a handle on demand, and the account's next identity event checks it again.
