# A backup that failed after its first shard gave no reason

**Found by** the third independent test of the operator's tools.

**How it showed.** On a full disk, `backup` said only that it was cut short. The advice to free space or add `--salvage` stood in the node's log alone.

**Cause.** The reason is the file's last frame. It was still in the response's buffer when the handler broke the connection. The first test of that frame had no HTTP in between.

**Fix.** A download that fails is flushed before it is broken off.

**Test.** `server.TestADownloadThatFailsDeliversWhatWasWritten`.
