# A database's password was logged, and Tap's opened an app's routes (user-9, user-12)

**Found by** an independent, model-run test.

**The log.** In `postgres://sink:P@ssw0rd@host/name` the login ends at the first `@`, so the rest of the password was looked up as a host, and logged at each try. Only errors of parsing were hidden. A `/` in a password does the same to any URL.
Blanking the password in messages would not do, since nobody knows which part it is, and the lookup would still go out. So a URL with an `@` after its host is refused without being quoted: a database's, a node's, a relay's, a directory's, a seed's, and a webhook's that has a login.
So is `password=two words`. The command line no longer quotes a stray argument beside a flag that takes a secret, nor a relay's query.

**Tap's password.** The guard asked a router of its own whether a path was Tap's. An app's `GET /stats/customers` is more specific than Tap's `GET /stats/{name}`, and so answered. Now the guard also asks the real router. The probes' paths had the same hole, for an app's pattern with a host.

**Cost.** A database whose name has an `@` needs `%40`. With Tap's password set, a request is routed once more.

**Tests.** `cli.TestNoPartOfAPasswordIsShown`, `postgres.TestAnAtThatCannotBeMisreadIsAllowed`, `server.TestEveryRouteAgainstEveryCredential` and `server.TestAnAppMayServeTheRoot`.
