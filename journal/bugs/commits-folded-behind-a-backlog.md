# Sound commits were folded into snapshots behind a backlog

**Found by** `overload`, after its pause: ten snapshots of commits that the relay had brought intact.

**Traced** with nodes of one core and a log line for each gap and fetch. One run made 47 repairs, with no fault injected. There were two causes.

| Cause | Evidence | Fix |
|---|---|---|
| Hosts' own streams opened, and began where the *quickest* shard was. A slower one saw a gap, and fetched after half a second. | 29 gaps in frames from hosts, on a shard whose relay stream was 7 s before them | The fetch waits while no relay stream has reached the waiting commit's date, and one is still on its way (`awaitRelays`). |
| A listing waits while older commits keep arriving, and "keep" meant within 15 s. After a pause of 30 s the timers fired before the first frame. | 147 fetches began for "the host lists a newer revision", the first 5 s after the nodes resumed; the mechanism is by reading | Those 15 s count only time in which a leader ran (`awakeClock`). |

**Options for the first.** Dropping a host's frame that does not follow would lose it if the relay has dropped that host. A stored mark on the gap needs a new encoding.
Dates alone would put off every repair of a host with a fast clock, so the wait ends at the moment when a host's frame last had to wait, or the lead began.
The price: a true gap in a host's stream waits for the first minute of a relay's outage, as listings do.

**Tests.** `TestTheMirrorStaysLiveWhenRelaysFail/hosts'_streams_begin_ahead…` and `TestAPausedNodeDoesNotTakeItsStreamForQuiet` failed before.

**Not reproduced:** `TestLinkSeeds/23`, in eight repeats before the fix. A node whose clock is an hour ahead takes every host for late and opens its stream, and that test has a node behind a cut link, so the first cause would fit. That is a guess.
