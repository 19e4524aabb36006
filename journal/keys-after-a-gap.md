# Which keys may be used after a gap

[how-far-the-directory-has-come.md](how-far-the-directory-has-come.md) has since replaced the margin of 1 s, and the rules for restarts and purges.

**Problem.** A stop and a start that lost the relay's window let a retired key sign, in 23 of 23 runs. A suspected loss made up for lost commits, but not for a
lost `#identity` event. The sweep after the gap could also fetch from a hostile former host, with no forged frame.

**Rule.** No key is used whose evidence is older than the shard's last gap. The gap's moment goes into the header before the cursor passes it.

| How evidence is renewed | Cost | |
|---|---|---|
| A lookup for each busy repo | 1M repos at 300 a second: 55 minutes (arithmetic) | The fallback |
| The export vouches for all, and commits wait in inboxes | Each commit is written twice | Only for frames already in hand |
| The export vouches for all, and the stream waits | 200 busy repos applied 2.2 s after a start, with no lookup (measured, with a directory 100 ms away; 0.3 to 0.4 s with no rule) | Chosen |

## Dating the export's word

The reader and the shard can be on different machines.

- *By the reply,* as in the first sketch: a request from before the gap would count.
- *By an age sent with the notice:* a call that waits in a paused node arrives looking fresh. A pause is just what causes gaps.
- *By the date:* clocks differ.
- *Chosen:* the reader asks each shard for its clock, and takes off the time since its request began. Every delay makes the result earlier. It names the lead, so a successor ignores it.

Entries from the WebSocket vouch for nothing, since they can have lain in a buffer. A waiting shard asks the reader for a poll, which otherwise could be 15 s away.

The margin for the export's lag is 1 s, and every gap holds the stream for that long. That is a guess about the real directory, not a measurement. Five seconds would break P4 at each unreadable frame.

## Is a restart a gap?

Counting every new lead would add over a second to each failover. With the export down it would cost the 55 minutes, although the stream had lost nothing.
Frames come in order, so only fetches can run ahead of an `#identity` event. So only fetches wait: until the streams are current or the export has vouched. After 4 s of neither, it is a gap.

## With no gap, while the export is down

Making commits wait for any key over some age stops a large mirror. Never waiting lets a silent rotation through for 15 minutes in a mirror of ten repos, which could afford to ask.
So up to 30 commits a second are checked first, for at most 1 s each, and one failure ends that for half a minute.

## What went wrong

- Commits now depend on the directory after a gap, and the directory's budget lives in one shard. With that shard leaderless, two older tests showed all other shards stalling.
  The export's one reader now polls without a permit, once a second, while that shard is absent. Lookups still wait for it.
- The independent test found that a reading which skips ahead vouched for what it had skipped. That is sound in a new mirror, but not after a widening or a change of directory.
- It also found that a relay that is down was no gap until it returned, so a sweep could fetch from a former host. Calling the outage a gap every few seconds would stall the other relays' commits, so only fetches need recent evidence.
- Two stories passed without the fix. The forgery had the same revision as the owner's commit, and they compared only revisions.
- An export that has stalled but answers cannot be told from a quiet directory's. Going by its newest entry's date would leave a quiet directory unable to vouch at all. So that is done only where a stall is likely or lookups are cheap: for a separate export, and for chosen repos.
- Polling every 20 s beside the WebSocket, inside the reader, broke a test of its thrift. The dealer asks for the poll instead.

## Chosen repos

Such a mirror follows the export's end, for one request a second in place of a lookup for each DID every four minutes. It drops strangers' entries, so its cursor
must not be the whole log's: it carries that one frozen inside it, for a later widening.

## Purges after a gap

A gap can hide a move, and a replica that lags then names the old host, which has deleted the account. So a purge waits until the export has vouched, or for five minutes.
That broke `RefnetScenarioDuringAnOutage`: the reference directory's export is empty, so every deletion in a gap took the five minutes.
Not waiting wherever the export has never vouched would also cover the official replica, which has no export and does lag. So the wait is dropped only where `--plc` itself
answers `/export` with no numbered entry. My first try looked only for the old format, and failed the same test.
