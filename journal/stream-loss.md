# Knowing that the stream lost something

**Problem.** A lost last commit shows nowhere but in a sweep, so the reader must say when to
sweep. The reference relay gives no notice of an expired or a future cursor, and gaps in `seq` are
routine. A false alarm costs a listing of every host, 560 s of the big host's allowance.

**Options.**

1. Trust `OutdatedCursor` and `FutureCursor`. Blind on the reference relay.
2. Call it a loss when the first `seq` after a reconnect is far from the cursor. Any threshold
   misses a window that expired by one frame, and a relay swapped for one at a similar number.
3. Resume one frame early and expect that frame back. Chosen. Only this one was built.

The echo needs no threshold, works with inclusive and exclusive cursors, and makes a reconnect
cheap enough to use as the test for a stuck connection. `OutdatedCursor` ended up ignored: asking
one frame early can provoke it when nothing was lost. Frames are compared by kind and DID rather
than by hash, because a relay may re-encode them for replay. The price is a false alarm when the
very last event before a disconnect has been erased, as a takedown does.

The directory's export is followed the same way. An empty page usually means "caught up", but the
reference directory without a database, a lagging replica and a wiped one all answer that too.

**Departures from the spec.** It says to drop the connection on a falling `seq` or a frame that
does not decode. The reconnect replays the same frame, so that is a loop. We skip the bad frame,
pass a late one on, and reconnect once for each head to ask whether the numbering has changed.

**A cursor before the first frame.** On a quiet stream a new shard has no `seq` to save, and a
restart would then miss whatever was sent meanwhile. It saves 1, which means "the start of the
window". Reporting a loss instead would have started a second listing during every first backfill.

**Wrong guesses.**

- The first version counted every unreadable frame as a loss. If it is the last frame of a quiet
  stream, each checking reconnect replays it, and the hosts are swept for ever.
- The quiet interval was reset only when a busy connection ended. A stream that began quiet, got
  busy and then stalled would have waited up to a minute.
- An unreadable frame was reported on the next tick, by when the cursor could have passed it. It
  showed only with six copies of the tests on two cores.

**Measured** once, against the simulator at 15,000 frames/s with 64 shards, on a shared machine:

| Event | Live again after | Loss reported |
|---|---|---|
| Reader restarted after 10 s, shards subscribing over 0.7 s | 1.8 s, with 3 catch-up connections | no |
| Disconnect; gap in `seq` | under 0.2 s | no |
| Connection stalls | 3.0 s | no |
| Relay down for 2 s | 2.5 s | no |
| Renumbering | 0.1 s, no frame missed | yes |
| Window expires during a 2 s outage | 3.5 s | yes |

## Three shards were taken for one replay losing a race

`TestNewVersionsAndConsumersStartFromTheLocalCopy` failed once in CI with one export too many. It looked like a test that counts
too exactly. Fifty copies at once on 18 cores failed about 3 runs in 100, always with "a commit is missing from the stream", and
printing the first frames of both connections showed why. After a restart the leads arrive one at a time, and each replayed on
its own connection from a cursor below the relay's window. The rule that ends a replay which the window outruns counted expired
cursors for the whole source, so the third shard was sent to the ring and skipped frames that the relay still had. It was reported as a
loss and repaired, so no answer was wrong, but after a long outage most shards would have thrown the relay's whole window away.
The count is now kept for each shard. 300 runs under the same load pass.

## A refused cursor

One source answers an old cursor with an `OutdatedCursor` *error* frame, where the spec has a notice. We reconnected with that cursor for ever.
Matching the name would have mended one server; others use a status or just close, and so does a relay that is down. So the test is behaviour:
connections fail with the cursor, one without it works, and the next with it fails again. An outage fails the probe too, and costs no cursor.
The catch-up connection had such a rule already, but only once a live frame had placed the ring, so never on a quiet stream.
