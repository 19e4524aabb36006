# Idle Jetstream clients took more than the whole budget

**Found by** the independent test of the outlets. 300 strangers each sent a meaningless message of 1 MB at once, then held 1,166 of 1,024 MB, and the admin got 503.

**Cause.** A message was admitted for 1 MB, and then charged four times its size with no check, for the connection's life. That stood in for the filter that it might hold. A filter in the URL was not charged for its watchers at all.

**Fix.** Parsing asks for its room and gives it back. A filter asks for its own, about 350 bytes a name, for as long as it is in force, wherever it came from.

**Cost.** Strangers with 10,000 DIDs each fill their half of the budget at about 150 connections.

**Test.** `TestAFilterIsChargedWhileItIsInForceAndAMessageNoLonger`.
