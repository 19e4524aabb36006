# Three more short answers had no mark (audit-4, audit-5, sinks-11, sinks-12)

**Found by** independent, model-run tests of the promises and of the connectors.

| When | Cause | Fix |
|---|---|---|
| A count began just after `track` returned. | It used a reading of the shards from before the request. | A chosen mirror that seems whole takes a reading from after the request's start. Requests that come together share it. |
| A host was down at its first listing. | Failing hosts were left out, since most are dead. | One that a relay lists counts, unless it is known to have no listing. |
| The relay's `listHosts` had only failed. | Nobody asked. | From version 6 the relay's row says so. Answers are marked until one relay's list has been read. |

**Cost.** Such a chosen mirror reads all shards' headers for each group of requests. While a relay lists a host that has never answered, answers carry `unloaded`.

**Tests.** `virtual.TestWhatWasNeverReadMarksAnswers`, `hosts.TestAListOfHostsThatHasOnlyFailedIsUnfinished`.
