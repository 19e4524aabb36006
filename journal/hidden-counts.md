# Hidden accounts leave an app's counters

## The problem

After a takedown, a post's counter said 3,608 and its list of likes 3,604. Index entries name their repo, so reads can leave a hidden
account out. A counter is one sum, and the `Status` change has no ops, so an app could not correct it.

## Options

None was measured; they differ in what can go wrong.

| Option | Why not, or why |
|---|---|
| Keep each repo's share of each counter, and subtract at read time | One more row for each like, and every sum would need the hidden repos' shares. |
| Put the deletes into the `Status` change | Consumers would hear of a takedown only after the apps had been through millions of records. |
| Send a `Purge` | A purge retires the repo's ID for all apps at once, and apps that did not ask would lose their rows. |
| **A `Withdraw` after the `Status`, through the bulk path** | Chosen. The app then counts among the repo's skipped apps, and the replay that already served damaged repos gives the records back. |

One flag in the state, written with the `Status`, says that a withdrawal is owed. So a new leader finds it by the repo's timer, and a
mirror whose apps do not ask does no more work than before. A withdrawal that the account's return overtakes is thrown away unpublished.

A ban can hide hundreds of thousands of accounts at once. A purge starts a goroutine for each repo, which would have been gigabytes here, so withdrawals and
returns wait in a list of DIDs for four workers a shard.

## The return is not atomic with its status

Telling consumers of a return only together with the replay would have let the checker be exact: "active" on the feed would mean "counted". But the
account's commits wait for that status, and a lifted ban would have kept them waiting behind the whole list. So the counters follow a moment later, and
the checkers allow a bounded time. The simulator's counts that time in answered reads as well as in seconds, so that an outage does not use it up.

## Existing data

`ActiveOnly` is stored with the version, and a node refuses to start if the program disagrees. Switching it in place would need a pass in each direction, and two
nodes that disagreed would undo each other's work. Larkfeed therefore has a version 2. Listing both versions would have made every new mirror build both for good, and listing
only the new one would have left an upgraded mirror without answers for the whole rebuild. `Previous` is the third way: fed where it exists, never built, and dropped
three seconds after its successor goes live, since readers keep their choice of version for one.

## A damaged copy

At first a damaged copy was not withdrawn, since its deletes would be partly false. But a hidden account is not fetched, so nothing could repair it, and all its
records stayed counted with no alert that said so. It is now withdrawn as far as it can be read, like a purge, and `AppInexact` is raised. The price is that an account
that returns has its unreadable records counted twice, where waiting would have ended exact. To be exact both times, the mirror would have to keep what it could read, and
which apps had lost just that. Damage on every replica is too rare for that, and a new version of the app mends it.
