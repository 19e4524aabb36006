# Tap repeated nothing after a slow client, if its queue had moved

**Found by** an independent, model-run test of the clients and connectors, as the rest of [another bug](tap-repeat-is-cut-short.md). A slow client applied an old event last, and the app stayed wrong.

**Cause.** The events that had overtaken it were only in the hub's memory.

**Fix** (`internal/tap/bequest.go`, from version 6). While a repeat may become due, the hub gives every node a copy twice a second, and saves acks only after that. The next hub takes its own node's copy.
An answer can be lost in the move, and a webhook's comes to the former node. So if the event had timed out, an inherited repeat that nobody has called for is sent when its ten minutes end.

| Option | Why not |
|---|---|
| Ask the last hub's node | It may have been killed. |
| Store the events in the shard | They hold records, which erasures and backups would have to find. |
| Copy them without holding the acks back | A copy could have a create whose delete was acked just after. Its repeat would bring the record back. So a copy names the slot that it reaches, and is void for a hub that begins past it. |

**Cost.** For up to ten minutes after an event has gone out twice, each node gets up to 2 MB a second, and acks are saved up to a second later.

**Left.** A copy holds 1 MB, first of the repos whose event timed out. A node that has just started, or missed the last copy, has none that it can use. That is so at [every restart of a single node](tap-repeat-dies-with-the-only-node.md).

**Tests.** `TestASlowTapClientIsMadeUpForAfterTheHubsNodeIsKilled`, `TestARepeatOutlastsAMoveOfTheHub`, `TestAnAnswerThatIsLostInAMoveOnlyDelaysTheRepeat`, `TestABequestIsVoidIfEventsMayHaveFollowedIt`.
