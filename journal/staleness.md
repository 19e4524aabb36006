# Saying when the mirror is stale

**Problem.** After a relay dropped the big host for 194 s, 14,722 of 30,000 active repos were stale, and status began with "No alerts" and a p99 lag of 50 ms. Lag timed only the commits that applied as they came, so the worse things were, the better it looked.
The figures must cost the same with 40M repos, and after an old backup's restore most of those can be behind.

## The age of the repos that are behind

Only the last of these was built. The others lost by argument.

| Option | Verdict |
|---|---|
| A time in each state, and an index by it | Exact, but one more field, and two more rows written at each gap. Counting the last minute's rows walks over the tombstones of every gap that has closed. |
| Read a few states from the index of troubled repos | It needs nothing on the write path. But repairs go through the DIDs in order, so halfway through one, half of all seeks land among the dead hosts' leftovers. And commits that wait for a key are not in that index. |
| A map of them all in the leader | Memory follows the trouble. |
| **That map, for the DIDs under a hash threshold that halves when it is full** | Exact while few are behind, and 256 entries a shard when many are. A new leader walks the index's keys and reads only the sample's states. |

With 64 shards a commit costs 16 ns. A shard's report, once a second, costs 0.3 µs with nothing behind, 0.21 ms with 200 repos and 0.18 ms with 600,000 (`go test ./internal/staleness -bench Tracker`, one run on a busy machine).

Age comes from the date in a revision, so nothing is stored, and it outlasts a failover. Four things were wrong at first:

- A node that restarted with a slow clock took old revisions for new. It now waits for a server's date before it recalls them.
- A gap was dated by the commit that showed it. After a long silent loss, the alert came a minute late. The commit's `since` names the one that is missing.
- That is still the last commit that was lost, and nothing names the first. With a host dropped for 50 s, 30 s later 264 of 817 repos counted as overdue, where most must have been. The alert needs only 1%, so it came within 5 s of the first minute's end.
- With the directory down, the cause read "backoff": an export that fails for want of a key earns one. A failing lookup now comes first.

Active repos are counted in a bitmap of 1 MB for all shards, by the day. The count is kept in the header, or a restart would shrink the 1% to nearly nothing. Its first CBOR key was also another field's, and the library then drops both in silence.

## Repos that nobody knows to be behind

An independent test left 13% of the active repos stale for minutes with no alert. Their host's commits were not relayed, its own stream was stuck or it still had a trickle, and its listing took minutes. Each repo that the listing found was repaired in 3 s, so one was behind at a time.
Counting only what is known was the wrong model. A listing is a sample: its finds a second, times its length, estimate the whole host. Finds fade over 30 s, so the alert also lingers for up to two minutes after a gap has been repaired.

## Lag

A waiting commit is timed when it applies, or after a minute, which is the histogram's last bound. That alone would show nothing for a minute, so a second counter takes commits as they pass 5 s.
Adding all that wait to each window was rejected: a few thousand frames stuck on dead hosts would hold the p99 for good.

## The relay

`StreamLate` compared commits' age with the best of the last minutes, as the pacer must. So a delay of 20 s became the usual one after 207 s. A baseline that never rises would be spoilt for good by one host with a fast clock. It now has no baseline: it takes the median age, by the servers' date.

A silent relay looked live because the reader reconnects to test it, and is sent the frame at its cursor again. Silence is now judged by `seq`, against that relay's own usual pause.

## Repos on dead hosts

A host's owner knew only the repos that the host had listed, which for one that was down from the start is none. The shards know them, but asking each shard about each dead host is hosts × shards.
Each leader now reads its own tallies, 10,000 rows a second for the whole cluster at most, and reports a priority sample of 16 hosts. A node passes on 128, and status asks only their owners. Large hosts count exactly. With 30,000 small ones, a true share of 25% comes out within five points.
