# A start that was refused for a public path had already joined the cluster

**Found by** the independent test of the promises. A new node with `--public /metrics` exited with status 1, and stayed a member that is down.

**Cause.** The paths were compared with the routes only once the engine had started.

**Fix.** The routes can be listed without a running node (`server.Routes`), so `Config.Validate` checks the paths, and the mistake exits with status 2.

**Test.** `server.TestAccessThatCannotWorkIsRefused` now also wants the data directory empty.
