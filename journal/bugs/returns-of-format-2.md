# A consumer kept `deleted` for an account that had returned under format 2, and was only hidden

**Found by** the list of known bugs (K114).

**Cause.** A consumer hears why an unsent load is hidden only if the load's row calls it a return. Format 2 never wrote that.

**Fix** (`internal/changelog/returns.go`). The rows show it all the same: a load is a return if an earlier one has its DID. The pass that follows an upgrade from format 2, or a restore, now writes that before any consumer is served. No encoding changes.

**Not chosen.** Telling of every hidden, unsent load would change Tap's ids, and send each new consumer the statuses of accounts that it never had.

**Cost.** That pass also reads the load rows, and keeps a bit for each.

**Left.** A raise from below version 6 repeats the pass (`../oldest-running-version.md`), but one that the fifth release did has not. That matters only to a consumer that has not been granted the load since.

**Accounts that format 1 purged** have no earlier row: format 2 took their IDs and logged nothing. But it did set a bit in the *entry* of each return, so in a shard that began in format 1 the pass also reads the log once.
If that entry has been trimmed while the consumer was still waiting for the load, nothing exact is left. Two ways round that were worked out and not built:

- Format 2 gave those accounts the first new IDs, so an ID below that of a known one would show it. A second purge renews the ID, though, and a load that is wrongly called a return makes an import leave an exclusion out.
- Telling consumers of format 1 of every hidden, unsent load changes Tap's ids. It would need a new field, which may be written only after the raise to 7, and by then the consumer has read past the hiding.

**Tests.** `TestAConsumerHearsWhyAnAccountThatReturnedInFormat2IsHidden`, `TestAConsumerHearsWhyAReturnedAccountThatFormat1PurgedIsHidden`, `TestTheFirstPassRecordsTheReturnsOfFormat2`.
