# A wrong clock ends an erasure's wait for consumers (ledger-6)

**Found by** an independent, model-run test of the core.

**How it showed.** A node was 25 h fast or slow for 5 s, and a counting consumer that was away got `CursorLapsed`.

**Cause.** The age was the distance, either way, between one reading of the clock and the purge's position.

**Fix.** A leader reads the witnessed date once for each erasure, and then counts the time that passes. A position from the future has no age.

**Test.** `shard.TestNoWrongClockAgesAnErasure`.
