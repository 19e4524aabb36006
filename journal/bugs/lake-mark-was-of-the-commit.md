# The view's mark was of its commit, and not of its data

**Found by** an independent, model-run test (clients-5, lake-1).

**How it showed.** After `collections set`, the view counted 570 of 3,000 likes with `partial = []`. A stopped folder kept its mark, and an empty result had none.

**Cause.** A batch got the reasons that the mirror had when it was committed. The mirror could be partial between two questions, or while the command was stopped.

**Fix.** Each batch has the time of its data (`sink.Age`). One that ends behind the feed is `loading`. The mirror is also asked as changes arrive. The manifest has the time, from which the view adds `stale`, and `records_status` gives both without any row. [The options](../lake-readers.md) has the others that were tried.

**Cost.** Up to four questions a second while changes flow, for at most a twentieth of the time. An idle worker commits at each `--every`. A new connection can show `loading` for a moment.

**Tests.** `TestABacklogFromWhileTheCommandWasStoppedIsMarked`, `TestTheMirrorIsAskedAsChangesArriveAndNotOnlyAtTheirCommit`, `TestAnAgeIsThatOfTheChangesAndNotOfTheirArrival`, `TestAFolderSaysHowOldItIsAlsoWithoutRows`.
