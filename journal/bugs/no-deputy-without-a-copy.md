# A shard with no copy held up its hosts' repairs in all other shards

**Found by** the list of known bugs (K133). That repairs waited too had only been inferred, and the test below showed it.

**Cause.** A deputy had to hold a replica, for the saved pauses and limits. With every copy down there was none, so no request went to that shard's hosts until a recovery.

| Option | Why not, or why |
|---|---|
| Any node is deputy after the usual 6 s | It would not know of a pause that a host has asked for. |
| Every node keeps every budget | Each refusal would have to reach all nodes before the next request. |
| **Any node, once every pause must be over** | Built. A pause is obeyed for 330 s at most. |

A node counts that time only while it hears some shard's leader. One that was cut off would otherwise come back ready to displace a deputy that has the rows.

**Cost.** Those hosts' repairs and sweeps still wait 335 s. A hidden limit is learnt again by a refusal, as after a recovery. Such a deputy knows only the hosts that other shards tell it of, so an idle host may go unswept.

**Test.** `virtual.TestAHostIsAskedAgainWhileItsOwnersShardHasNoCopy`.
