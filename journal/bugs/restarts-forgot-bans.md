# Restarts forgot the bans

**Found by** an independent, model-run test of clients' requests (t-record-1 and 2).

**How it showed.** A banned host was fetched and served during a rolling restart that replaced the relay, and after a restart while the relay's shard was stopped.

**Cause.** Bans lived only with that shard's leader. One that followed another relay answered "none", and 35 s of silence meant the same.

**Fix.** Such a leader gives an error. After 10 s without the owner, a node reads the relay's hosts itself. Every shard stores a copy of the bans, in the row that the owner's has, which earlier releases ignore (`hosts/bans.go`).

**Tests.** `virtual.TestNoRestartForgetsABan`.

**Other ways.** Waiting for the owner would stop first loads in healthy shards. A deputy would not know a relay that it was not given.
