# The backlinks index's new version stalled an upgrade and its way back (admin-1, admin-4)

**Found by** an independent, model-run test of the upgrade from 45b8896. With `--backlinks`, a shard whose copies had all been taken back stood still until the cluster's last node followed. Stopping a lone upgraded node stalled every shard for 8 s.

**Cause.** Version 2 of the index made a plain upgrade an app's upgrade too. The new node drew all leads, the others waited for it when it left, and version 1 was dropped while a way back was still promised. Larkfeed's version is the release's, so it had no such trouble.

**Fix.** `AppConfig.ClusterVersion` has `Previous` stand in until the raise (`app.At`). A node announces the stand-in, and its leaders build only that. Each leader adds the new version within a second of the raise.

**Not chosen.** Keeping version 1 beside version 2 until the raise mends only the way back. The wait for an absent node that is ahead is in the released program, so a new node must not say that it is ahead.

**Cost.** A link's spellings count together only after the raise.

**Test.** `TestAnAppsVersionWaitsForTheClusters`.
