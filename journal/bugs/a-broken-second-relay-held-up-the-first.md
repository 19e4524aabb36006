# A broken second relay held up commits and repairs

**Found by** an independent, model-run test of the sync core (streams-3 and 4).

**How it showed.** The sound relay's commits came up to a minute late, and repairs stopped on every host.

**Cause.** Each of a source's gaps made every frame wait for the export. Any message renewed the first minute of its outage, during which no repair begins.

**Fix.** A first gap is still the whole shard's. Further ones within a minute, beside a sound relay, outdate keys only for that source's frames, and after 20 s for fetches (`shard/badsource.go`). Beside such a relay it puts repairs off for a minute at most. An outage ends only when the stream moves on or keeps a connection (`firehose/progress.go`).

**Tests.** `virtual.TestABadSourceHarmsNobodyElse`.

**Other ways.** Making every gap private would weaken the checks where sources each carry a part of the network, for a gain of 3 s once.
