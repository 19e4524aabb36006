# The read password could purge accounts

**Found by** an independent, model-run test of clients and connectors (conn-6).

**How it showed.** With `TAP_ADMIN_PASSWORD` equal to the read password, `/repos/remove` took the read password after the upgrade.

**Cause.** Tap's password was tried first, and nothing compared the two.

**Fix.** A password that readers have only reads. Refusing to start was the other choice, but it would stop an upgrade with unchanged settings.

**Test.** `TestTheReadPasswordOnlyReadsEvenIfItIsTapsToo`.
