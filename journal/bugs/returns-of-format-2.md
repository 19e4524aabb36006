# A consumer kept `deleted` for an account that had returned under format 2, and was only hidden

**Found by** the list of known bugs (K114).

**Cause.** A consumer hears why an unsent load is hidden only if the load's row calls it a return. Format 2 never wrote that.

**Fix** (`internal/changelog/returns.go`). The rows show it all the same: a load is a return if an earlier one has its DID. The pass that follows an upgrade from format 2, or a restore, now writes that before any consumer is served. No encoding changes.

**Not chosen.** Telling of every hidden, unsent load would change Tap's ids, and send each new consumer the statuses of accounts that it never had.

**Cost.** That pass also reads the load rows, and keeps a bit for each.

**Left.** A raise from below version 6 repeats the pass (`../oldest-running-version.md`), but one that the fifth release did has not. That matters only to a consumer that has not been granted the load since. An account that format 1 itself purged has no earlier row.

**Tests.** `TestAConsumerHearsWhyAnAccountThatReturnedInFormat2IsHidden`, `TestTheFirstPassRecordsTheReturnsOfFormat2`.
