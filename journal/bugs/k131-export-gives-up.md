# `exclusions export` gave up at one slow shard (K131)

**Found by** the overloaded `procedures` drill, once. That run has not been reproduced, so the cause is from reading.

**How it showed.** The command hung for 15 s and failed, just before the restore that needed it.

**Cause.** A page needs every shard within the request's 15 s, and the command asked once.

**Fix.** It asks for a page up to four times.

**Test.** `cli.TestTheExportOfExclusionsOutlastsASlowShard`.
