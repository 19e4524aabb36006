# A lone node did not notice a copy of an early release's directory

**Found by** an independent, model-run test (mends-8). Those releases wrote no mark on a lone node, so Tap went on from an old ack.

**Fix** (`internal/cluster/mark.go`). Below format 6, a node file that was written before its own birth is a copy, as `cp -a`, `rsync -a` and `tar` make.

**Not chosen.** Stopping the consumers of every such directory needs no evidence, but stops everyone who upgrades, and makes the mirror refuse new names for good.

**A copy that keeps no times,** as `cp -r` makes, has another sign: its directory was born after the clock reading that its first shard's last leader stored. The original's was there before any leader.
A clock that was set back for a node's whole life gives the same sign, and costs one `resume`. So does every test that unpacks a release's data, rightly: those now hide their folders' births.

**Left.** A file system that keeps no births, a volume's snapshot, and a copy without times that is written over the original's own folders.

**Test.** `TestACopyOfAnEarlierReleasesDirectoryStopsConsumersWithoutACursor`.
