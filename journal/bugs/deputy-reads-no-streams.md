# A deputy does not read its hosts' own streams (core-5)

**Found by** an independent, model-run test of the core.

**How it showed.** With a shard stopped and the relay down, repos in healthy shards waited for a sweep.

**Cause.** Only a leader owned streams.

**Fix.** A deputy owns them too, and saves no places.

**Test.** `virtual.TestADeputyReadsItsHostsStreams`.
