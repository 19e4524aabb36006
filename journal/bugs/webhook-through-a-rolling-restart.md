# A quick rolling restart made a webhook get a delete during its create

**Found by** an independent, model-run test of the clients and connectors (feeds-8).

**Cause.** A stopping node handed its open requests to the others, but not those that it had been handed.

**Fix.** It hands on both, whether or not it has any of its own.

**Tests.** `TestAnOpenRequestHoldsItsRepoThroughARollingRestart`.
