# Tap's filter was checked against the flag, and not against the mirror

**Found by** the independent test of the apps, as a lead. After `atmirror collections` had narrowed a mirror, a new channel for another collection was accepted and stayed empty.

**Cause.** `--tap-collections` was compared only with `--collections`, at the start.

**Fix** (`internal/tap/hub.go`). The consumer is created only if the mirror keeps something of each pattern now, as on the feed. Otherwise `/channel` answers 400. A channel that exists goes on, since it is owed the deletes.

**Test.** `TestANewChannelMustWantSomethingThatTheMirrorKeepsNow`.
