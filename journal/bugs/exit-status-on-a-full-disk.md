# `run` gave the wrong exit status on a full disk

**Found by** the work on full disks, by reading.

**How it showed.** A node that was told to stop while its start waited for space exited with 0, and did not say why. A removed node on a full disk exited with 1, so its service manager started it again.

**Cause.** Any error of a start that was told to stop was dropped. And the removal was excused before the error of closing was added.

**Fix.** A full disk is reported from a start too. A removed node logs an error of closing, and exits with 0.

**Tests.** `cli.TestAStopDuringAStartOnAFullDiskIsAnError` and `TestARemovedNodeEndsWithoutAnErrorOnAFullDisk`.
