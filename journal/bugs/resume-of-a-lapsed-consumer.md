# `consumers resume` reported success for a lapsed consumer

**Found by** an independent, model-run test of clients and connectors (conn-8).

**How it showed.** It exited 0, and `/channel` still gave 410.

**Cause.** The order had no error for a consumer that it cannot help.

**Fix.** It is refused, with the two ways on.

**Test.** `TestAHubStopsOnceItsSavedAckHasLapsed`.
