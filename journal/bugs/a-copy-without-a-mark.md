# A lone node did not notice a copy of an early release's directory

**Found by** an independent, model-run test (mends-8). Those releases wrote no mark on a lone node, so Tap went on from an old ack.

**Fix** (`internal/cluster/mark.go`). Below format 6, a node file that was written before its own birth is a copy, as `cp -a`, `rsync -a` and `tar` make.

**Not chosen.** Stopping the consumers of every such directory needs no evidence, but stops everyone who upgrades, and makes the mirror refuse new names for good.

**Left.** A copy that keeps no times, such as `cp -r` makes. One sign remains untried: its directory is born after the last position in its logs.
A clock that was set back gives the same sign, and so does every test that unpacks a release's data.

**Test.** `TestACopyOfAnEarlierReleasesDirectoryStopsConsumersWithoutACursor`.
