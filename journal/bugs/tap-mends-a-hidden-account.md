# Tap's mends sent records of hidden accounts

**Found by** an independent, model-run test of the first mends.

**Cause.** A mend read the stored copy whatever the account's status.

**Fix.** It has only the status and deletes, and the doubt waits until the account is shown.

**Cost.** One small write every five minutes for each such doubt.

**Tests.** `TestAMendHasNoRecordOfAHiddenAccountUntilItIsShown`.
