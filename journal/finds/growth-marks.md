# Finds: marks, labels and the pages

These are tries on the real programs, by someone who had not written the fixes. The mock labeler, relay and host were on loopback.

## Bugs

| What went wrong | Cause | State |
|---|---|---|
| A count cost up to twice what it had | A new census for each request | Fixed: [whole-answers.md](../whole-answers.md) |
| The mark `takedowns` ended minutes before the account was hidden, and a restarted node lacked it for up to a second | The review's backoff, and a mark that followed the relay and not the data | Fixed: [the bug](../bugs/takedowns-of-a-mute-relay.md) |
| A relay that lists only active accounts, and fails `getRepoStatus`, left no mark (by reading) | The mark needed a failing list | Fixed with it |
| A new host was unmarked for up to 10 s (by reading) | The asking node rested between questions | Fixed, but for one census |
| "Retractions 47 s late": after an `unerase`, 119 of 300 answers had a retracted label beside a later one | The connection for new labels began at the stream's end. What came between two connections waited for the whole history. | Fixed: 0 of 300. It goes on from the last frame that the shards were given, if that is under two minutes old. Another node that takes over lacks that place. `TestNoRetractionIsOvertakenWhileAHistoryIsReadAgain` |
| "Search misordered by jumping clocks": with all servers ten minutes ahead of the node, the newest post came last | Lists put keys from the future last, and judged that by the machine's clock. Backlinks, reactions and the latest posts did the same. | Fixed with `Reader.Now`. `TestASlowMachineTakesNoNewKeyForOneFromTheFuture` |
| `live` was true for 4 s while shards replayed an outage of 105 s (from a recorded run) | Lateness was that of the relay's connection, not of a shard's place in it | A new leader that is behind and over 5 s old is not live. Only its rule has a test; the run was not repeated. |

## What held

**A labeler that replays 1,000 on a connection,** with no `queryLabels`. No first load gave a short answer. Each run then stopped all nodes while 2,500 more were made, and ended with all of them.

| Labeler and faults | First load | Connections | Frames sent | Then, for 120 labels in a minute |
|---|---|---|---|---|
| 1,500, and a new one | 1,501 in 8 s | 4 | 1,502 | 2 connections, 120 frames |
| 4,500, three nodes, three kills | 4,504 in 43 s | 20 | 6,514 | 0, 120 |
| 4,500, two numbers of three skipped, two kills | 4,503 in 100 s | 49 | 13,715 | 9, 241 |
| 1,500, every other skipped, no `FutureCursor` | 1,501 in 39 s | 8 | 2,503 | 11, 773 |
| 3,500, every other skipped, one connection only | 3,501 in 227 s | 19 | 4,506 | 6, 222 |

A quiet labeler got at most two connections in 40 s.

**Marks.** After each of 30 tracks on four nodes, every count was marked or whole. So it was with two of the four still on the last release.
A `did:web` labeler's label under a replaced key marked reads of labels, and search, on all three nodes and after restarts. `takedowns` reached a node that led no shard.

**Private keys.** An account was purged, the node was killed, and the account returned on another host. The app with `KeepPrivateKeys` found its key. The other found none, and the log named it.

**The pages,** in Chromium, by the steps of pages-8 to pages-12, each said what was true. The resync of 150 repos on a host that reset its connections fetched all 150. Both pages took a link to bsky.app.
The smaller finds on consumers, lag and `Unavailable` were not tried again.
