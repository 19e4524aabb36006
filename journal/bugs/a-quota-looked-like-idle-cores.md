# A container's quota looked like idle cores

**Found by** an independent, model-run reading of other projects' bugs.

**How it showed.** A node that fills a quota of four cores on an idle machine of 64 read 0.06, so it would have been given a late node's leads. Under lxcfs it read 0.

**Cause.** The meter summed `/proc/stat` over the allowed cores. A quota leaves those as they are, and lxcfs numbers them anew.

**Fix.** The process's own time over its quota counts too, if that is more. A file with just as many cores as are allowed is summed whole. That is a few more small files to read each second.

**Test.** `machine.TestAProcessThatFillsItsQuotaIsBusyOnAnIdleMachine` and `TestTheQuotaIsTheLeastOfACgroupAndItsParents`, on made-up files. It was not run in a real container, or under lxcfs.
