# Settings that `export` ignored, and three small stops (user-7, 8, 11, 13 and 14)

**Found by** an independent, model-run test that followed the manual.

| What showed | Cause | Fix | Test |
|---|---|---|---|
| `export` ignored `only`, `consumer` and `workers` in a file or a variable. | They were no settings there, but the sinks made their names known. | All its flags are settings. | `cli.TestEveryCommandTakesEachSettingFromItsFlagVariableOrFile` |
| `export --follow` kept the last `--node`. | The flag was one string. | It gathers them. A command that takes one refuses several. | The same |
| An app's `GET /` panicked. | It clashed with `/xrpc/{method}`. | That answer has left the router, and other clashes fail the start with an error. Giving it methods would have clashed with an app's `/xrpc/NAME`, which worked. | `server.TestAnAppMayServeTheRoot`, `TestARouteThatClashesFailsTheStart` |
| A refused request kept its connection. | Go's server waits for the body, and no deadline was set yet. | Ten seconds, set before the guard. | `server.TestARefusedRequestIsNotAwaitedForEver` |
| Some mistakes exited with 1. | Only those that `Validate` found counted. | Package `usage` marks a mistake where it is found. | `cli.TestAMistakeThatShowsOnlyAtTheStartIsOneOfUsage` |

**Cost.** An `export` that shares a sink's variables now takes its `only` and `consumer`, as the manual always said.
