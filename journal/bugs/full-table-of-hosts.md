# A stranger could fill the table of hosts

**Found by** a review of what the mirror assumes of others, and shown by the reproduction of the known bugs.

**How it showed.** 9,400 DIDs named empty hosts that hash to one shard. A true host of that shard was then never listed, and a lost commit stayed lost.

**Cause.** The table took hosts in order of arrival, and forgot none.

**Fix.** A host that a relay lists, or that has a loaded repo, is always taken: the first is the operator's choice of whom to trust, and the second costs
less than its repo does. Any other replaces a host that has been tried and has shown no repo. Hosts that found no room are announced again by the search for unlisted accounts.

**What is left.** Strangers' hosts that list invented repos are not replaced. A true host then gets in by a relay's list or by its first commit on the stream, and not by the directory alone.

**Tests.** `hosts.TestAFullTableStillTakesHostsThatMatter`. `TestHostsThatListInventedReposLeaveRoomForATrueOne` shows what is left, and is expected to fail.
