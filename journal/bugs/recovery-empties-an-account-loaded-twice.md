# A recovery emptied active accounts, and called them deactivated

**Found by** an independent, model-run test of the connectors (clients-3). For 12 s an active account had no rows in PostgreSQL and in the Parquet view.

**Cause.** An account that was purged and loaded again has several load numbers, and a recovery gave each a turn. A dead number was sent as an empty `replace`. The log had no reason for that, so the reader made one up.
An account that was back, and not loaded yet, got the same made-up reason, since the entry of its return cleared the purge's.

**Fix.** A dead number is skipped if the account had a copy under a later one at the grant. That turn replaces it, and the consumer keeps what it has until then. A purge's reason lasts until the next load, as it does for a consumer that never lapsed.

| Wrong guess | What showed it |
|---|---|
| Skip any number that has a later one | A purged account's last number cannot be told once it is loaded again, so two readings differed (`TestReplacementsGiveTheSameReasonsAtEveryReading`). |
| Call an account that waits for its load `active` | Only a load says that an account is back, and the tests of restores hold consumers to that. |

**Cost.** None: a recovery sends less. An account that an earlier release left waiting for its load still reads `deactivated` until then. A damaged repo is still emptied until its repair, with the status `active`.

**Tests.** `TestARecoveryEmptiesNoAccountThatWasLoadedTwice`, `TestARecoveryCallsNoAccountDeactivatedThatIsOnItsWayBack`, and the random `TestARecoveryHidesNoActiveAccount`.
