# The status said "healthy", or gave a finish time, when it could not know

**Found by** the review of the pages in a browser.

| It showed | Cause | Fix | Test |
|---|---|---|---|
| "healthy, lag 44 ms", 106 s behind a throttled relay | The alert used the pacer's gauge, which reads zero below 16 commits in 500 ms | A second gauge, for the alert alone, gathers for 20 s. Pacing is unchanged. | `TestAThrottledStreamIsSeenToBeLate` |
| "healthy" while the relay closed each connection after 1.5 s | Any connection reset the timer | After two in a row that the relay ends with no frame, a connection counts only once it brings one or lasts | `TestConnectionsThatEndWithoutAFrameDoNotCountAsWorking`, `TestConnectionsThatBringNothingAreNoStream` |
| "healthy" with two of three hosts unreachable, and a resync that never said that it waited | No rule looked at them | The warning `HostsUnreachable`, and a line on the host's page | `TestUnreachableHostsAreAnAlertOnceTheyHoldTheLoadUp`, `TestThePageSaysWhenTheLoadEnds` |
| "1.0 s", then "31 min", for a load of 115 s | A host's or the directory's limit is only a lower bound, and the first second's pace is no pace | The pace counts after 20 s, and until then a limit is shown only if it is over a minute | `TestALoadsFirstSecondsGiveNoPace`, `TestTheLoadEndsWithWhatTakesLongest` |
| "Did:plc:…" taken for a host | The prefix was compared by case | It is sent as a DID, and refused as one | `TestStatusPage` |

Judging connections by their length alone was the first idea. It would have raised the alert on a quiet relay, where the node itself reconnects after 3, 6 and 12 s.

**Cost.** `StreamLate` can stay for 20 s after a late stream falls silent. It still cannot judge a stream of less than about a commit a second, and takes a delay that is steady for minutes for the usual one.
