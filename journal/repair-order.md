# Repos that commits wait for are repaired first

A host's repairs went round its wanted rows in order of DID. After a lost day on a host that allows 50 requests a second, that round takes four hours (arithmetic),
and a repo whose owner is posting waits for half of it on average, while its commits pile up.

Only the last of these was built.

| Way | Verdict |
|---|---|
| A new class of request above `Repair` | Some twenty places ask whether a job is a repair, and each would have to know both. |
| The leader keeps a list of such repos in memory | It dies at each failover, and grows with the active repos. |
| Rows in order of the first waiting commit | Fair, but a repo that commits every second waits behind every repo that has committed once. Each row's key would also change. |
| A second wanted row while commits wait | Older rows stay valid, and only the dispatcher knows of it. |

There are two such rows, for one waiting commit and for four. The first alone would soon hold most of the million active repos, which is the same long round again.
The dispatcher reads each kind in a lane of its own, since rows that it has read ahead, up to 128, would otherwise stand before a new urgent one for several seconds.
A lane's cursor only moves forward, so new rows behind it cannot starve those ahead. Turns go 2 : 1 : 1.

With 20,000 repairs waiting at 50 a second, ten repos that came last in order of DID were repaired within a second on the made-up clock, where they would have waited 390 s.
It has not been run with millions. Memory is a cursor for each lane and shard, however many rows there are.

A check of an account's status still takes its turn among the plain repairs, unless a commit waits for it.
