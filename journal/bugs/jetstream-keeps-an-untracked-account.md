# A Jetstream client kept the records that an account deleted while it was untracked

**Found by** the independent test of the clients.

**Cause.** Untracking purges the repo, and its return is sent as creates. That counts on the client having forgotten it, but the status was `untracked`, which no client knows.

**Fix** (`internal/jetstream/render.go`). It is sent as `deleted`, like an erasure. The deletes themselves cannot be sent, since they leave the log soon after the purge.

**Cost.** An app cannot tell an untracked account from a deleted one, and drops whatever else it keeps for it.

**Test.** `TestJetstreamHasAClientForgetAnUntrackedAccount`.
