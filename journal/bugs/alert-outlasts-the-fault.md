# `DiskDamaged` stayed raised after a few seconds of `EIO`

**Found by** the independent test of the operator's tools. It came with taking `EIO` for damage.

**How it showed.** A lone node's disk failed reads for 5 s, and was sound afterwards. The critical alert never ended.

**Cause.** Only a rebuild withdrew a report, and a lone node has none.

**Fix.** Every 2 s the node tries the place where its last reading of a reported shard failed. If that passes it reads the whole shard, and then withdraws the report.

**Cost.** One failed read every 2 s while damage lasts.

**Test.** `engine.TestTheAlertEndsWhenTheDiskReadsAgain`.
