# A relay was dialled again within its Retry-After

**Found by** the independent test of syncing, as a lead, and then by that of the core.

**How it showed.** The stream dialled 1 ms after a 429 with `Retry-After: 40`. Five nodes dialled 16 more times within a wait of 60 s.

**Cause.** The wait was kept by the loop whose connection had been refused. The probe without a cursor, the catch-up connection, the trials and the other nodes knew nothing of it.
A wait over a minute was cut short, and one given as a date was ignored.

**Fix.** The pause belongs to the node, and is checked where every connection is dialled. The reader's reports pass it on. A node that has begun to read for itself
takes no further pause from the reader, so a relay that refuses only the reader's address stops the cluster once, and not for good.

**Cost.** The stream can now wait 330 s, as requests to hosts can.

**Test.** `firehose.TestRetryAfterBindsEveryConnection`.
