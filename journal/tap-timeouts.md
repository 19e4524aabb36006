# Tap: clients that read ahead, and many failing repos

**Reading ahead.** From 0.4.0 the npm client reads 512 KB ahead and answers pings meanwhile. With a handler of 100 ms, over 940 repeats came beside 2,745 events.
Slowing down at 50 events without an ack would end that, but would stall a client that saves its acks up; it was not built.
Instead an event's time runs from the last ack of any event sent before it. The timers that give up on a client are renewed by acks too,
since such a client reads nothing for over a minute. A model of the client gets no repeats; 0.4 itself was not run. A live event still waits behind the client's buffer.

**Many failing repos.** One late event of each repo stayed in memory, so 10,000 filled a shard's window. An entry for each shed repo would only move that limit.
So a deferred repo is a 28-bit hash in a bitmap. A collision delays a healthy repo until the next try, which has another seed. A try reads the log again from the
saved position, so it is made only when half of the late events that stayed are acked, or after an hour.
