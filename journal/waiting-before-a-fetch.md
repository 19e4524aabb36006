# When a served repo may be fetched

**The problem.** A fetch folds every commit up to the host's present into one snapshot. Whenever it won a race against commits that were still on their way, apps lost them.
Independent, model-run tests showed that in seven ways. Four waits were meant to prevent it, each added for one case:

| Wait | Judged by | Its hole |
|---|---|---|
| `streamBehind` | The subscription's backlog, for a minute if another relay was sound | The other relay could carry other hosts. |
| `streamBefore`, with `awakeClock` | The date of the node's last commit, from any source | It had no bound, and any old commit renewed it. |
| `awaitRelays` | The first waiting frame's date against any stream's | Any stream counted, and only for the first minute of an outage. |
| `catchUp.on` | A flag in memory | A new leader lacked it, and it held only hints. |

**The rule** is in `shard/missing.go`, and the manual has [its table](../docs/internals/stream.md#waiting-before-a-fetch). All four waits are deleted.

## Options

| Question | Options | Choice |
|---|---|---|
| How does a shard know that a stream has passed a moment? | The relay's `seq` at that moment; dates; the arrival of batches | No relay tells its head, and a held or slow connection does not show it. So the place is the arrival time of the last finished batch that left nothing unread. Dates only say how late the relay itself is. |
| Where is the moment of a miss kept? | A new field of the state; the timer's row, left overdue; memory | Memory, for a million repos at most. A field needs a cluster version, and a second rule until the raise. An overdue row hides the repo's other timers. A forgotten miss is dated later, which is safe. |
| Whose date counts? | The last commit's; the newest; the middle of three hosts' | The middle. One slow clock spoils the first, and one fast clock the second. |
| How long is a relay awaited? | A minute; ten minutes less the longest backoff; while it gains | Six minutes. Whether it gains needs a window of samples, and matters only after longer outages, in which the repos have been fetched anyway. |
| And the node's own backlog? | The same bound; to its end | To its end. It is finite, the stream is not quiet meanwhile, and fetches would deepen it. |
| Does a gap wait for the relay that showed it? | Always; never | Never, since a relay has a repo's commits in order. Otherwise each true gap would wait out a whole backlog. |

## Wrong guesses

- **A relay that is not current is away.** One that renumbers and stays quiet never replays the cursor's frame, so a lost commit waited six minutes. `TestRelaysThatEachCarrySomeHostsAreReadByDifferentNodes` showed it. A connected relay now gets a minute.
- **If no relay is known to carry a host, any will do.** A restarted node knows none, so it did not wait for the one part that was away.
- **A timer tells when its commit was missed.** A new leader whose clock is an hour fast finds every timer an hour overdue. With the last, that failed 7 of 30 seeds in which the relay was away.

An independent, model-run test of the new rule showed three more:

- **A spare is awaited only while it is under a minute behind, so that needs no other bound.** One that hung up every two seconds was never behind, and never quiet. It put off a repair for over twelve minutes.
- **A commit's date bounds the wait for an outage.** A host whose clock was ten minutes slow then got one minute. The date now counts only for a leader that has never had the relay, so that restarts do not renew the wait.
- **Of two hosts' ages the smaller is right.** One fast clock then hid a relay that was 40 s late. The larger counts now, so one slow clock among two busy hosts can cost a listed commit up to six minutes.

## Results

| Test | Before | After |
|---|---|---|
| behind-1 | 3,276 repos fetched | None |
| `TestDelaySeeds`, the first 16 | 6 fail, and 2 more once its slow node was listed early | None |
| `TestUnhiddenBacklogSeeds` 1 to 9, and 7000001 | 3 fail | None |
| `TestUpgradeSeeds/63101500` | 3 of 26 fail | None of 36 |

**Costs.** Noting a commit's lateness and its source takes 0.24 µs, and judging a repo that waits 0.6 µs. While a relay is away and hosts' own streams cannot stand in, their repos are up to six minutes old, where they were fetched from the first minute on.
A lost last commit of a relay's host can wait as long.

**Not covered.** An operator's resync gives the stream 3 s, and a fetch for a wider list of collections holds the repo's commits. Both can fold commits. So do a full inbox and a change of key.
