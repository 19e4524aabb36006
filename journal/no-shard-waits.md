# No shard waits for another

**Problem.** With two of five nodes gone, the shards that still had a quorum went on, as promised, until `seq` jumped. Then all
stopped. A suspected loss called every shard's leader, under a node-wide mutex, before the next frame was handled. A shard that
waited on that mutex could not stop when it lost its lead, so its next lead on the same node waited for it, while the mutex's holder
waited for that lead. That deadlock outlasted the fault, and `/readyz` passed throughout, because Raft had a leader for every shard.
A review found it by reading; both checkers had passed, since no scenario loses a quorum and jumps at once.

Every call to many shards was then read with one question: who stands still if one of them never answers?

| Caller | Before | Now |
|---|---|---|
| A suspected loss | The shard's stream | The debt is in the header that carries the cursor. Each owner of hosts is told by a goroutine of its own. |
| A listing's start, pages and end | Every host's listing, so no repo was found and no lost commit | The shard is left out, and the host is listed again when it is back. |
| The directory's export | Every shard's identities, also whenever shard 0 had no leader | The first shard that has a leader reads it. The saved cursor stays where a shard was left out. |
| Permits, new hosts | One shard's timeout threw away the others' answers | `CallEach` returns what it has. |
| `track`, `--dids` | The second 10,000 waited for the first | Each shard goes at its own pace. |
| Sums, scans, backups | The caller | The same: they need every shard. |

**Who is left out.** The first idea was any shard that has not answered in ten seconds. But a listing's page rightly waits that long
for compaction during a load, and a skipped page costs a whole second listing. So only refusals count: no node has *taken* the call for 3 s.
A strained shard therefore still slows a listing for all. That is back-pressure, and it ends with the strain.

**A cursor for each shard** in the export was considered and not built. The entries' numbers are counted by the reader, so two readers that
straddle a change of directory could disagree. Reading again from one common cursor costs seconds for a day's outage.

**What still waits.** A host's budget is kept by the leader of the shard that its name hashes to, and so is the directory's. While that shard has
no leader, nobody asks that server for anything. A stand-in cannot be safe: in a partition of five nodes both it and the owner can have a
quorum, and the server would get twice its limit. Commits from the stream need no budget, and go on.

**Readiness** now also asks whether the shards that this node has won are moving: a leader object exists, and its oldest event in hand changes.
Age alone would not do, since an overloaded node has old events and is at work.
