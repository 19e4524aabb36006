# After a node was paused, a Tap app kept a deleted record

**Found by** the independent test of the clients. The app had acked a create and its delete, and the hub's node was paused before it saved that. The next hub repeated the create. The paused node woke and saved its acks, and a third hub began past the delete.

**Cause.** Nothing told one hub's acks from another's, so the saved position jumped over a repeat that had begun.

**Fix** (`internal/changelog/slots.go`). A hub takes the consumer over in each shard as it opens it, before it reads. Earlier hubs' acks are void from then on, and their readers stop.
A deposed node may open late and oust the true hub. That one then stops too, and its clients start another.

**Cost.** One entry in each shard's log when a hub starts. A hub's last acks are lost if its successor opens first, which means up to a second more of repeats.

**Test.** `TestANumberedOpeningVoidsTheAcksOfAllEarlierOnesAndStopsThem`.
