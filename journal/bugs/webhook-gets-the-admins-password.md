# Every webhook request carried the admin's password

**Found by** a model-run reading of the code, and shown by an independent, model-run test (K137).

**How it showed.** The receiver, and anyone on a plain HTTP path to it, got a password that erases accounts and removes nodes.

**Cause.** Tap sends its admin password to its webhook, and we had mapped that password to ours. Ours opens far more.

**Fix.** `TAP_ADMIN_PASSWORD` is a password of its own, which opens Tap's seven routes and no others (`server/access.go`). Only that is sent.
A node refuses to start if what it would send, also from the URL, equals its password, its read password or a cluster secret.

Sending a hash of the admin's password would need no new setting, but receivers compare with a value that they were given, and a weak password could be guessed from it.

**Cost.** A receiver that checks the password needs a step at the upgrade. Until then it answers 401, the node logs what to set, and the events wait.

**Tests.** `TestAWebhookGetsOnlyTapsPassword`, `cli.TestAWebhookIsSentNoneOfTheNodesSecrets`, `server.TestEveryRouteAgainstEveryCredential`.
