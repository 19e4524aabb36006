# A hung Tap client held events for five minutes, whatever the ack timeout

**Found by** the independent test of the clients: 18 of 120 repos got nothing, although a healthy client was connected. [A fix of this round](tap-events-time-out-on-their-way.md) caused it.

**Cause.** An event's time begins once it is written. The pacer wrote nothing while it waited for the dead client's pong, and the lease went on being renewed.

**Fix** (`internal/tap/channel.go`). A connection that can write nothing for the ack timeout gives its attachment up, and so all its events. It attaches again when the client reads on.

**Cost.** A client whose one event takes that long gets the events in its hand again, as it would have by their timeout.

**Test.** `TestAClientThatStopsReadingGivesItsEventsUpAfterTheAckTimeout`.
