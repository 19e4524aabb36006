# A consumer that was newer than the backup was taken for a new one

**Found by** the project's own review of restores, and shown by the reproduction of the known bugs on the feed and on Tap. It got snapshots on top of what it held, and kept deleted records.

**Cause.** A name that the restored mirror did not know was created, and a client that goes on from its ack brings nothing else.

**Fix.** A restored mirror creates the row as one that a restore has stopped. So it is refused, listed and alerted like the others, and Tap needs no code of its own. Dropping or resuming
the name admits it in every shard, for that cluster only. A client that holds nothing says so with `cursor=empty`, as the sink and the export do.

**Cost.** On a mirror that was ever restored, each new consumer needs that cursor or one command.

**Tests.** `changelog.TestARestoredMirrorRefusesAnUnknownNameUntilItIsTold` and `TestARestoreStopsEveryConsumerUntilItSaysHowToGoOn`.
