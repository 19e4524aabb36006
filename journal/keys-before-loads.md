# Keys and lists before the loads that wait for them

**Problem.** In `main-job` on 39da95b2, with 3M repos on three machines, the directory's export stood at 14% from 60 s to 150 s, and was 72% read at 510 s.
Loads fell back on 186,000 lookups, and up to 48,000 jobs on one node waited to ask a relay.

**Cause.** The goroutine dumps had the same pages in `sched.Chore` minute after minute. The export shared the class of loads, where the oldest work goes first, and each of its steps joins as the youngest.
So on a node with any load waiting it got nothing, and a page is dealt to all shards before the next. The relays' lists shared a thirty-second of the cores with a thousand hosts' listings.
An earlier guess, that the export's class merely weighed least, was wrong.

## What each change gains

Three nodes with 64 shards and the simulator shared four cores of a crowded machine: 300,000 small repos on 150 hosts, beside 300 commits a second, for 55 s. **Each line is one run.**
Loads ran at about their class's floor in all three, so the repos loaded say little.

| Build | Export read at | Relay's list | Lookups | CPU in `AskRelay` | Most goroutines | Loaded | p99 lag |
|---|---|---|---|---|---|---|---|
| The old classes | 54% at the end | 36% at the end | 11,074 | 1.6 s | 9,100 | 33,800 | 0.35 s |
| The class `Keys` | 32 s | Read | 5,772 | 0.5 s | 8,500 | 37,000 | 0.63 s |
| And others wait while the export is quick | 29 s | Read | 3,341 | None seen | 5,800 | 31,100 | 0.58 s |

The lookups that remain are for repos with commits, which do not wait.

With hosts that allowed almost no loads, the CPU until all 300,000 were listed and had keys, less that of idle nodes, fell from about 230 to 140 µs a repo. That figure flatters: the second run's hosts had not been listed yet.
In the table's runs the waiting saved only about 15 µs a repo, since the first listings had mostly come last there anyway.

| Rule | Why |
|---|---|
| The export is quick while it brings 3,000 entries a second | Lookups would then add a tenth. The public directory allows about 1,700, so nothing waits for it beyond the first seconds. |
| Each shard judges that by the entries that it takes | It needs no new field between nodes. |
| It counts as quick for the first 3 s | A thousand listings begin in the first second, and cannot be taken back. A short log ends this with its first page. By arithmetic, `first-load` loses 5 s of lookups and listings. It was not timed. |
| A first listing waits before its request, and not before its delivery | An old page would have a lower revision for each busy repo that loaded meanwhile, and each of those costs its host a question. |
| Nothing waits over three minutes, and no large host waits | A host's allowance is lost for good while it idles. |

The simulator's relay lists the oldest accounts first, and the export is read from the newest. So while hosts wait, idle repos begin to load only once the two have met.

The reader also kept sixteen pages of 16,000 older entries in hand. New entries, which vouch for keys, queued behind those. It now keeps two.

## At full size

`main-job` on separate machines, one run each. The second build, 5f3677dc, has many other changes too.

| | 39da95b2 | With these |
|---|---|---|
| The export is read | After about 700 s | After about 150 s |
| Repos that are known at 60 s | 0.8M | 2.9M |
| The load | 67% at 963 s | Ended at 865 s |

The export still waits for the cores of the busiest node, since each deal goes to all shards. Once the traffic had ended, thousands of jobs still queued for their two questions, on nodes with 1.4 idle cores.

## The log's window

A page's rows do not draw on the log's window, as a load's do. By arithmetic one deal of 16,000 entries puts 0.1 s of applying in front of live commits. Two ways to bound that were tried, with hosts that allowed few loads and 100 busy repos.

| Build | All listed after about | p99 lag in the worst 10 s, in each run |
|---|---|---|
| No window (kept) | 22 to 28 s | 0.27, 0.25 and 0.11 s |
| The page takes its room, and then its steps | 25 s | 0.25 and 0.15 s |
| [Its steps, and then its room](keys-before-loads-window.patch) | 16 s | 0.27 and 0.26 s |

The machine's crowding changed between runs, and hides any gain of the second. That one also keeps room from repairs while it waits for a core.
The third ran in turn with the run of 0.11 s. Its steps no longer wait for the cores that the rows take, so it is quicker and the lag is worse.

## Questions to relays

`main-job` has three relays with a third of the hosts each, and no takedown in their lists. Such a list might leave takedowns out, so every load asks the two relays that do not list it.
A node has 32 questions at a relay, and in the dumps 55 to 95% of those were waiting for a permit. The permit now comes first. With one node, no network and 1,000 askers, that took 9,700 questions a second to 20,000.
At first a question kept its permit for 0.1 s. At full size the wait for a turn was often longer, and a third of the turns were again spent on permits. It now keeps it for the permit's life.
With a relay that took 15 ms that changed nothing (1,920 and 1,960 a second, the second with half as many waiting), and it has not run at full size.

| Not built | Why not |
|---|---|
| Do not ask a relay whose `listHosts` lacks the account's host | Relays carry hosts that they do not list, and accounts move. A takedown would be missed. |
| More than 32 while the relay answers promptly | They would all be open when it stalls. |
| Note in a repo's state that a list which shows takedowns has called it active | After a gap the account would be shown before the list is read again. |

## What is left

Before its load a repo costs about 120 µs on three nodes, by the last run's profile, and 6.5 rows on each, by counting.

| Work | µs |
|---|---|
| Inserting its rows | 42 |
| Flushing and merging them | 18 |
| Two steps on its queue, and their writes | 30 |
| Reading its entry of the export, of which 9 decompress the key | 16 |
| The log, and calls | 10 |

The rows are two states, the identity, the place in a queue and a count. Half of the repos are listed before they have a host, and set and delete a timer. The other half mark their host as named.

| Not built | Gain, by arithmetic | Why not |
|---|---|---|
| The relay's list waits for the export | Half a row, or 1.5 with the next | No idle repo could load before the export's end, and every busy one would cost a question. |
| A leader remembers which hosts it has marked | Half a row, 6 µs | Too little |
| No timer for a repo that the export will name | One row, 13 µs | It changes what the store derives from a state, and needs a scan in its place. |
| Run a page's steps on its own goroutine | 5 µs | Too little |
