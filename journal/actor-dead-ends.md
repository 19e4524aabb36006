# Dead ends in the actor

The actor passed the smoke scenario before it had tests of its own. Reading it, and then running seeded random histories against it (loss, repeats,
reordering, forgery, rotation, migration, status changes, stale exports and documents, failed requests, failovers), found no wrong answer. It found states that
nothing would ever leave:

| State | Why nothing happened | Cure |
|---|---|---|
| A DID that the directory did not know yet | "Not found" cleared the host, so every listing came from a stranger | Such a listing prompts a lookup, at most every 4 minutes |
| An account that moved before its first load | Lookups for unloaded repos wait for the fetch, and an inactive repo has none | The same |
| Unloaded, inactive, with commits waiting, then reactivated unannounced | A listing could not set the status, and asked for no check | It asks for one. Only the random test found this |
| A lost last commit, and one stale export | The listed revision counted as disproved for good | It gets one more fetch, a minute later |
| An `#identity` event ahead of a directory without an export | The lookup confirmed the old document | Look again after 10 s if nothing changed |

The first, second and last do not show while the directory's export works, as it does in the simulator.

One safety hole came from a report: a replaced directory is read again from its start, and unloaded repos took retired keys from it. A change of key after the first
whole read now needs a lookup.

After the fixes 4,000 seeds converge within ten simulated minutes and then make no fetch in ten hours: `go test ./internal/actor -seeds 4000`.
Of 12 bugs planted in the actor, the store and the repair, the new tests caught 10. The other two (a fetch that ignores its epoch, a fold that forgets rewritten paths)
each got a test that catches it.

The test's driver restates the shard's duties, so it cannot find a mistake in the shard itself.
