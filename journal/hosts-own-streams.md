# Reading a host's own stream when the relays fail it

**Problem.** Staying live rested on the relays. In a test with 30,000 active repos, 70% of them on a host that allows 50 requests a second, the relay dropped
that host for 194 s. Half the repos went stale, the worst by 490 s. At full size each pass of repairs takes four hours (arithmetic), so a dropped big host
stays hours behind for as long as it is dropped. Real relays have dropped hosts for days. The commits were on the host's own stream all along.

## Who holds the connection

| Option | Verdict |
|---|---|
| Make each host one more source, like a relay | Not built. It needs no new path for frames. But a source has a ring, a subscription for each shard and a cursor in each shard's header, which goes into every log entry: 192,000 of each for 3,000 hosts. |
| A relay inside the cluster, which merges hosts into one numbered stream for each node | Not built. Shards could subscribe as they do now. But a numbering that outlasts its node needs a replicated log of the frames, and one that does not makes every failover a suspected loss for all keys. |
| Deal hosts out by roll call, as relays are | Not built. The holder has nowhere to save a cursor, and is not the node that knows the host's size, budget and ban. |
| The host's owner reads, and pushes frames to the leaders | Chosen. Owners are already spread by hash, fail over with their shard, and have rows in it. A call returns once its frames are durable, so one cursor for each host is enough. |

All of a node's hosts share one call to each shard, and the next begins when the last has returned, at most 20 times a second. That keeps each repo's frames in order with
no numbering. A call for each host would have closed a log entry for nearly every commit of a small one. The price is that a repo which is slow to take a frame holds up
its shard's other frames from that node. The relays' path does not have that flaw.

## Noticing

Only a shard knows which host a DID is on, so leaders count commits by host. Each node sends its counts to *all* nodes four times a second. Sending them only to
the owners is less traffic, but a new owner would then know no host's usual flow just after a failover.

| Sign | Why it is not enough alone |
|---|---|
| The flow stops for as long as 15 commits would take | A host with a commit an hour would need 15 hours. |
| The listing shows a commit that no relay has brought | It takes up to a sweep, and by then a busy host has thousands of repairs queued. |
| Every relay is down | A relay can be up and silent. |

A stopped flow is cheap to check: one connection with no cursor, which is closed after 35 s if nothing comes. So the threshold can be low. A listing gives the stream 3 s
before it starts a fetch, so the least silence is 1.5 s, and fetches for a host wait while its stream is being replayed. That is why even a quiet host's first commit needs no fetch.

A silent relay cannot be told from a network at rest. Taking the end of all flow for an outage would connect to every host whenever traffic stops. So it counts
only once a busy host's own stream has brought live commits for 3 s that no relay has.

A ban stops a host's flow just as a drop does, and the relay's list of hosts is read only once a minute. So the relays are asked about the host first.
A takedown can stop it too. The shard says which of the stream's commits a relay should have brought, and a hidden account's do not count.

A relay may also bring only some of a host's accounts, as when the host is over its quota there. No flow stops then, and the newest revisions agree. I had left that to the sweeps, and an independent test
found 13% of the active repos stale with no alert. So three lost commits start a comparison of the two counts. It begins at the present, since a replay of the big host for each false alarm would be dear.

**Ending** compares revisions, which both streams have from the host's clock. A relay that has returned brings old commits first, and a quiet host would seem to be carried
while its next commit is still minutes down the backlog. So nothing ends while the relays' commits are over 5 s old.

## Trust

| Option | Verdict |
|---|---|
| A new kind of witness in the rules for an account's status | Not built. Those rules are where fixes have most often caused new bugs. |
| Handle the host like a source that `--relay-is-host` names | Not built. Such a source can hide any account that has not been seen to leave it, since the operator chose it. |
| Give an unsigned event the power of a row in that host's listing | Chosen. Any host can already list anything, so it gains nothing, and the actor did not change. |

A replayed `#account` event only prompts a question, since the account may have come back long ago. A former host still holds the old key, and only the new host
announces the move. So a commit from a host needs recent evidence for its key. So does one after a gap in that host's stream.

## Finding a date

We have no cursor of a host's or of a new relay's, and cursor 0 can be a terabyte away. The search reads 64 frames at a guess, and takes their median date.
Connections for 300 dates in a model of one day, most of them recent:

| Stream | From a live frame: mean, most | From cursor 0 |
|---|---|---|
| 200M frames, even | 2.3, 3 | 12.8, 17 |
| 200M, at a rising rate | 3.1, 13 | 18.9, 23 |
| 100,000 in 20 bursts | 5.2, 21 | 16.4, 26 |
| 1M, with a time for `seq` | 12.4, 13 | 11.4, 17 |
| 40 frames | 1, 1 | 1, 1 |

Bisection would take 22 for the first (arithmetic). A busy host gives a live frame at once, and a quiet one has few frames, so the dear cases are rare.
The dates are unsigned, and a wrong one costs a longer replay or some fetches. A replaced relay is therefore still followed by a sweep.

With two relays, a node that had been down past the first one's window got that one's live commits before the second had replayed the gap, and fetched
the repos. The first now waits for the second, unless that brings nothing for 2 s.

A second source does not reveal the few events that a relay skips in a replay. It brings the commits anyway. What stays lost is a takedown of the first relay's own, which no other has.

## At full size

docs/internals/stream.md has the figures, of one run each, with seeds 3501 to 3503. The last release was not run beside them. All nodes together used 11.3 cores while the big host was read directly,
12.0 with 1,000 streams and 12.6 with 3,000, against 11.5 with nearly everything from the relay. The first run had one repair outside its measured spans, which I did not trace.

## Wrong guesses

- Streams first got a sixteenth of the open files, out of what nobody else had. Under a limit of 20,000, three nodes left some of 3,000 hosts to the sweeps, and those were up to 38 s late.
  They now use the half of the hosts' sockets that requests need only while they dial. The same run then had 9.2 s.
- The limit on floods first charged only `#account` and `#identity` events, and my flood sent only those. With `#sync` events a host had 7,430 invented accounts stored in 20 s. Now it is under 700.
- I first judged such a commit by the stricter rule for fetches. It waited for a lookup, which was then called off because the key was good by the usual rule. An independent test had a former host sign for a `did:web` 25 s after the move.
- I then applied the stricter rule only while the relays were known to fail. A node that restarts cannot tell a silent relay from a dropped host, and the new host may be dropped too. It now always applies. The price: with the export down as well, a dropped host goes at the pace of lookups.
- I took a host's highest revision for its latest. One account whose clock was three minutes fast made its dropped host seem carried, and hid a silent relay. Revisions are now capped at the present.
- I told the budget of a stream's handshake with code of my own, which did not mark a web page as one. A parked host's page then passed for proof that its exports have a limit of their own, and a random run met two 429s.
- I expected the relay's backlog, which is all repeats, to delay the hosts' live commits badly. After 60 s at 5,000 commits a second the worst took 1.1 s.

## Large frames

A node cannot hold a frame of 5 MB for each of 3,000 hosts. There were 32 places for frames over 128 KiB, and a host that dripped one lost its place after a second.
That is a queue which moves 32 hosts a second: on the real program 40 such hosts delayed an honest one's frame by nothing, and 400 by 11 s.
Now a frame counts for the bytes that have come, and nobody queues. When the room is full, the frame that began first is given up. To harm an honest frame, others must send 160 MB while it arrives.

## A host that the relay brings late

A sudden delay stops the flow for a while, and so opens the host's stream, which stays open while it is ahead. A relay that throttles a host falls behind slowly, and nothing stopped.
So the age of a host's commits is a fourth sign: 3 s more than usual, eight reports running, while other hosts' in the same reports are timely. Without that last condition, a mirror that is itself behind would connect to every host.
A slow clock gives the same sign. Its stream is then not ahead, and the age becomes the usual one. On the real program, with a delay that grew to 15 s in a minute, the worst commit took 13.6 s before and 3.1 s after, and six repairs became none.
A host with under a commit a minute may make none while its stream is open, and then passes for one with a slow clock.

## The long outage, and two relays

These ran once each, on four shared cores, with all 1,000 hosts but 10,000 repos and 600 commits a second. So they test the logic, and not the backlog of ten minutes at full rate.

| Run | Result |
|---|---|
| `relay/down` | Every host was within 5 s again after 6.7 s, and stayed so through the relay's return. No fetch. |
| `relay/one-of-two` | The worst commit took 3.2 s, while tests filled the same cores. No fetch. |
| `--relays-only`: the big host dropped for 20 s, and the relay down for 30 s | Every repo came right, by 3,790 repairs. |
