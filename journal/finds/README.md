# Finds

Each report here is an independent, model-run test of the real programs. `../bugs/` has the fixes, and names their tests.

The five tarballs hold the scripts that the reports name, as they were when they ran. Nothing builds or maintains them, and many need the release of their day. Most of their 299 Go files are copies: each tester began with the last one's rig.

| Tarball | Go files | Folders, each with the report of that name | Tested |
|---|---|---|---|
| `cases.tar.gz` | 22 | `t-record`, `t-clients`, `t-operator` | 45b8896 |
| `more-cases.tar.gz` | 27 | `core`, `conn`, `ops`, `fixes` | 05597703 and its fixes |
| `later-cases.tar.gz` | 45 | `ledger`, `feeds`, `admin`, `mends` | 111da61e and its fixes |
| `last-cases.tar.gz` | 133 | `audit`, `sinks`, `rescue`, `verify`, `retest`, `outlets`, and the output of `closing` | eca5c439 to 08242839 |
| `limits-cases.tar.gz` | 72 | `limits-record`, `limits-bulk`, `limits-ranges`; then `limits-tap`, `limits-waits`, `limits-harm`, `limits-rows`, `limits-last` | 4dd160dd; then its fixes, up to e209e1ad |

| Rig | What it did | What succeeded it |
|---|---|---|
| `checker/`, in six copies, and `growth-record.patch` | Recorded clients under random faults, and judged the record | [`audit` and `drill --timeline random`](../../docs/internals/audit.md). [The decision](../one-recorder.md) lists what was left out. |
| The scenes in `checker/` | One script for each find about relays, bans, clocks and drains | The stories in `internal/virtual`, and the tests of `internal/cluster` |
| `t-clients`, `conn`, `feeds`, `sinks`, `outlets` | Tap, the webhook, Jetstream, the feed and the sinks, against made-up servers | The tests of `internal/tap`, `internal/jetstream`, `internal/feed` and `interop` |
| `lab/`, `ops`, `fixes` | Backups, salvages, recoveries and upgrades | The tests of `internal/engine`, `internal/backup` and `cli` |

Some cases have no successor because their feature is gone: a backup no longer fills a salvage's holes, a changed `--exclusions` no longer acts.
