# A stop made the mirror forget a new host

**Found by** the independent test of the sync core.

**How it showed.** A stop within 100 ms of a directory entry that named a host which no relay lists: the host never got a request, in 20 of 24 tries.

**Cause.** The host was announced to its owner from memory, once, as the state changed. After the restart the entry was a repeat.

**Fix.** The batch that saves the state also marks the host among the shard's counts by host, and each new leader announces all hosts that it finds there.
The search for unlisted accounts announces their hosts too, which mends mirrors that have lost one already, within one round of that search.

**Cost.** One small write for each DID that only the directory knows, and a scan of the counts at each change of leader.

**Test.** `shard.TestANewLeaderAnnouncesAHostThatOnlyTheDirectoryHasNamed`.
