# Three wrong answers about hidden and erased accounts

| What a consumer saw | Cause | Fix |
|---|---|---|
| An empty `replace` said `deactivated`, and `deleted` when read again | Where the log had no later entry, the reason came from the repo's state. That runs ahead of the log, and for an account that had returned it was about another load. | The reason comes from the log alone. |
| `CursorLapsed` after `consumers resume` | An erasure had set the purge's ops aside for it, and no backup has those. | A purge from before the resume comes without ops. A resumed consumer must expect that anyway. |
| A `purge` since a revision that it never had; or, after two erasures, `CursorLapsed` for an account that it was never shown | The erasure of a withheld repo took the path of one that had been sent. An earlier fix excepted only accounts that were hidden before the consumer began. | Every withheld repo's erasure takes the path of an unsent one, which names no revision. |

The first had been fixed twice, each time for one story. The random tests compared two readings only for consumers without replacements. With replacements, nine seeds in twelve failed.

**Tests.** `internal/changelog/reasons_test.go`.
