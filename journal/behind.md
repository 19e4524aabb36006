# A repo is behind for as long as its host says so

**Problem.** A check from outside found repos that differed from their host and were called synchronized. The cause
was one idea: that a fetch can *disprove* a listing. It cannot, because an export may be late. Two fetches 60 s apart
gave up on a listing that was 150 s ahead, and a row without a usable revision was not compared at all.

**Rule.** A host's claim stands until the claimed commit is held, or the host names the held one. Meanwhile the repo
is counted and shown as behind, from the row on, not from the end of the 3 s that the stream is given.

What made that affordable is `head`. The common wrong revision, which the reference PDS lists after a migration, comes
with the right head. That row used to cost two fetches, and now costs none.

| A row has | Chosen | Why not otherwise |
|---|---|---|
| No revision, another head | A fetch | Asking `getLatestCommit` first saves nothing when it is a lost commit, and such hosts misstate the revision there too. |
| A lower revision, or nothing | The host is asked, 30 s later | A fetch would punish a listing that is merely cached. |
| Either, within 15 s of the held commit's date | Nothing | A head has no order, so a row that the stream overtook looks like a lost commit. Storing each repo's previous head would cost a hash and 8 bytes for every commit. |
| The held revision, another head | Nothing | The sweep's cache would have to hash every commit, and a host whose heads are junk would have all its repos fetched. |

Letting `getRepoStatus` refute a listing was rejected: if it is served from the same late replica as the export, the lost commit is never looked for again.

## Backoff: ten minutes against politeness

Nothing tells a late or broken export from one that is so for good, and the network has about 17,000 of the latter.
Retrying every four minutes downloads each 360 times a day. Plain doubling misses ten minutes after a fault of 17.
So the wait is the fault's age less a patience, between 4 minutes and 6 hours. On the actor's made-up clock:

| | Patience | Fetches at first | Later |
|---|---|---|---|
| A broken download | 15 min | 17 in 12 hours | 4 a day |
| An export older than its host says | 1 hour | under 35 in a day | 4 a day |
| No download: the host is down, or answers with an error | none | every 4 minutes | the same |

The last row is not backed off, since a host that comes back changes nothing in its listing.

A new commit is evidence that the export has changed. My first thought was to retry on each, but then a *busy* repo with a
broken export is still downloaded every four minutes. So a commit only schedules a fetch for when the repo has been quiet
for 20 s, and that doubles, to 8 minutes, each time it proves useless. The same rule brings a lax host's repo up to date 20 s after
its last commit, where it waited up to 240 s. The price is that a lax repo which commits every 21 s is fetched each time.

### Three tries are too few

Seed 5236 of the virtual clusters missed the ten minutes. The host was up, but five downloads running of one 10 KB repo were cut short or hung, at 0:16, 0:48, 1:52, 6:22 and 10:22.
The waits had reached four minutes after three failures, since the repo's earlier, good fetches count towards them and a broken one counts twice.
So the ten minutes held three tries. By arithmetic, a host that spoils one download in ten would then leave one such repo in a thousand behind.

The rule had priced every download alike. The wait is now also at most an eighth of the fault's age, with a floor of 15 s and of a second for each 64 KB that came.
A small export gets over 20 tries in its first ten minutes, and one that is broken for good costs about 25 more downloads, once. From 15 MB up nothing changes.
Not counting the good fetches would have saved this seed, but gives only about seven tries, and the seed had ten faults armed.

## Accounts that a listing leaves out

A relay's listing names only real accounts, so its rows are believed; but it has under half of them. The directory has all,
and 18M junk DIDs for one host. An index of unlisted DIDs by host would add a row for each of some 50M, and need a migration.
Instead a leader searches its states now and then, and asks a host about DIDs for as long as that finds accounts:
1,024 misses for all time, and four more for each find. The counts are taken from the states, so a restart buys no more.
Accounts that are lost among junk, unknown to the relay and silent are not found until they commit.

## Chosen repos

12,000 polls at 10 a second take 20 minutes; the listing is 13 pages. A host's size is unknown until it is read, and the relay's
`accountCount` can be far off. So the first listing simply stops when it has cost one round of polls, and keeps its place.
A row also cancels a poll that is waiting, or a node that had been down would queue 12,000 of them ahead of the repairs.

## A new head under the held revision

A row with the held `rev` was taken as proof of being in step, whatever its `head`. A host whose `rev` column sticks then hid a lost last commit for good. The head now counts too.

That had three consequences. The simulator made up heads for idle repos in large networks, to save hashing them, and would have had every repo fetched; it now gives none there.
The table that lets a sweep skip unchanged rows gained 32 bits of the head, about 4 bytes a repo. And a host may sign the same revision and tree anew, after which no export is ever
"newer": the mirror now takes that commit, if the row named it and the current key signed it.

Giving up on a head after some fetches was considered, for hosts that list nonsense there. None is known, and no number of fetches tells nonsense from a late export, so such a repo is shown as behind.
