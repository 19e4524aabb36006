# Revisions that are counters put repairs off for good

**Found by** the independent test that read outside services' source. Bridgy Fed writes its sequence number as a revision's microseconds.

**How it showed.** With two relays, 618 listings showed a lost commit and none led to a fetch, while another account of that host kept committing.

**Cause.** A fetch waits while the stream is older than the listed revision, with a second of slack. A second is a million of that host's commits.
The same mistake was there with one relay: a commit "from 1970" made the whole stream look late for every other host.

**Fix.** A revision dated before 1990 is a counter. It is compared exactly, and only with its own host's. It costs nothing.

**Test.** `shard.TestCountersAreComparedOnlyWithTheirOwnHosts`.
