# After an upgrade from the first release, one erasure destroyed the consumers' backlogs

**Found by** an independent, model-run test of the clients and connectors (t-clients-1). Consumers that were one commit behind lapsed after 30 s.

**Cause.** Logs of format 1 cannot lose one repo, and every erasure deleted them at once.

**Fix.** Only an account that has been loaded concerns them ([at first none did](erased-account-stays-in-format-1-backlogs.md)). Its erasure waits for the consumers that are behind in them, for the usual day, and names them.

**Left.** A backup in that time still deletes them, since it must not hold the account.

**Tests.** `TestAnErasureWaitsForTheBacklogsOfFormat1`.

**The case backup-4 now times out,** since it used this bug to make its consumer lapse: its `erase` waits for that consumer. Its variant `keep` passes, and so does a copy with `erase --hurry` (one run each).
