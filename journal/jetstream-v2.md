# A seq that holds on every node

## The problem

Jetstream's second protocol numbers events, and its clients drop one whose `seq` does not rise. Their only cursor is the last seq, and from 10^15 a cursor means a time.
We have [no one order of events](jetstream.md). The first protocol's `time_us` will not do: it is above 10^15, and it stands still once a second's count runs out, which here would lose events in silence.

## Options

| Option | Why not |
|---|---|
| One replicated counter | A master on the data path, and a shard without a leader would stop the stream. |
| A counter for each connection, and a new `Jetstream-Boot-Id` each time | By its source, the Go client heeds that only in its optional mode of resuming by time. Others would bring a number that means nothing. |
| A second and a count, and close when the count runs out | At 3,000 events a second, a shard that is down for 90 s would end every client, and one large repo's return could never be passed. |
| **A second, a count, and how far to go back** | Chosen. |

The seq must rise, but the time that it names need not. When 16,384 events have gone by at one position, the next second is borrowed, and four bits say to go back 2^n - 1 seconds from it.
That is enough for half a billion events at one position, after which the connection ends with an error. The position catches up again whenever fewer than 16,384 events come in a second.

The price is repeats. They come under new seqs, so a client cannot drop them as it does the original's overlap. From a borrowed second it goes back up to twice as far as it must.

**A wrong guess.** We took that doubling for harmless. The first random test let a client reconnect again and again with almost no progress, and it ran out of seqs: each reconnection just after a borrowing doubles the distance.
It takes 15 such in a row, with no catching up between, and ends in an error, so we left it. The test's client now catches up.

## The rest

- `time` and `witnessedAt` are both the stream's position, since clients resume from either.
- No `#sync` is sent. It tells a client to fetch the repo because events are missing, and we send a repair's difference instead.
- The dictionary is built at first use from ten made-up messages. Its id is a checksum, so two builds that differ refuse each other's id, and the client fetches anew. We had no real traffic to train on.
- No official client was available. The frames were written from the published lexicon and the Go client's source, and tested with a client of our own, whose zstd is Node's.

**A second wrong guess.** A replay from 0 first dated its events in 1970, so we raised the position to the event's own wherever the client had been told of a loss anyway. That made it jump a day ahead with one shard and back with the next,
further than a seq can say, and an independent test found the stream stuck. The position now simply starts where the oldest log begins.

## Speed

One client replays 100,000 events, on three shared cores that also run the client, one run (`BenchmarkReplay`): 128,000 a second plain and 45,000 with zstd. The first protocol gave 146,000, and 39,000 deflated.
Each client's frames are compressed apart, since their seqs differ. How much the dictionary saves was not measured.
