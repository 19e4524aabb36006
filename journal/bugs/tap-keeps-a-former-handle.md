# A Tap app kept an account's former handle

**Found by** an independent, model-run test of the clients and connectors. The new handle's DNS failed, and the node restarted within the minute.

**Cause.** A new handle is often logged twice, the second time as unchanged. The queue dropped the first event for the second, and the saved position passed it. The next hub read only the second, and an unchanged handle without an answer gets no event.

**Fix** (`internal/tap/unchecked.go`). An event that brings a dropped one's news also takes its place in the log, and the time that it has waited. So announcing a handle again and again cannot hold the position.

**Test.** `TestTheNextHubKnowsThatAHandleWhichWasAnnouncedTwiceIsNew`.
