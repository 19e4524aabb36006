# One recorder of clients' requests

**Problem.** There were two. `audit/` was maintained, but played fixed timelines on five nodes at full load. The other, 5,700 dense lines in a [tarball](finds/README.md) with its own network, played random faults on a few cores, and found most of the voters' bugs.

**Choice.** `audit/` gained the other's faults and its checks of the central promises. Tidying the dense one would have kept a second simulated network and a second judge. [The page](../docs/internals/audit.md) says what is checked.

| From the dense one | Now |
|---|---|
| Unseeded faults that wait for locks | A seeded timeline in rounds, saved as a file. The cluster recovers between rounds, so no round loses a second disk. |
| `-operator`, which ran `trust-disk` at the end | The mark `whole` after every round |
| `forget`, and its control `-rash` | `timelines/forget.toml` |
| Seals for each node | The same. **The drill's power loss had kept the seal,** and a clone had shared its original's directory. |
| `/readyz`, `/restartz`, `live`, the exclusions, erased identities, `--host-limit` | Rules of the judge, with the same margins |
| The false flag on a hidden account's replayed commits, and the wide excuse for a hidden host | Neither rule was taken. The judge times only what clients see. |
| An old disk that was not synced | The drill's copy is synced. |

Left out: Jetstream, backlinks, rankings, labels, the feed's options, hiding a host, `untrack`, a cut between two nodes only, zones, skewed clocks, upgrades, and a seal that is copied with its disk.

## Runs

All ran Larkfeed at 54728e43 on two cores, which compilers and other tests shared for most of the time. So the lags say little. Only the control gave a wrong record, a stale revision or a lost order.

| Timeline, seed | Nodes | Recoveries | Flags |
|---|---|---|---|
| `random`, 1, with hosts that allow one request a second | 3 | 6, the longest in 9.4 s | 5 late commits and 15 late returns, of up to 12 s. Small runs then got hosts that allow ten. |
| `random`, 2, beside a second cluster and a compiler | 4 | 2 | **The third never came:** nodes were short of CPU, and terms rose to 76. Ended by hand. |
| `random`, 3 | 3 | 6, in 10 s | 2 late commits of an account that migrated in the 7th second |
| `random`, 4 | 4 | 4, in 7.3 s | The same, and that account was hidden for 11.6 s |
| `random`, 6 | 6 | 4, in 5 s | `--host-limit`, 6 times in the first seconds |
| `forget`, beside a second cluster | 3 | 1 | The second never came, as a node was short of CPU. Ended by hand. |
| `forget` | 3 | 2, in 1.7 s | `--host-limit`, once in the first seconds |
| `forget` with `trust-disk`, the control | 3 | 1 | **Fails, as it must:** 69 stale answers, 393 breaches of orders, a node that is stuck, and more. A first try hung in its final reads, which a failed run now cuts short. |
| A backup and a restore | 3 | | None |
| `gray`, small, the step `lossy` | 5 | | None |
| `faults`, small, six of its steps | 5 | | Lags of up to 58 s, with short counts and 3 missed searches while accounts returned late. **Tap, 138 times.** No flag of the new rules. |
| `procedures`, small, twice | 5 | | No verdict. Beside a second cluster the steps overran each other. |

- **`--host-limit`.** The earlier runs' "16 for 15" came back in three. In the control the arrivals fit an even pace of 0.342 s: exactly once the cores had room, and up to 0.73 s late before, but never early. So there it was a delay between the permit and the host, on full cores.
- **The migrations** both came while the first load filled the cores. The next lookup came 4.7 s later in one run, and in the other not before the faults began, 7 s later. That is not traced.
- **Tap.** Of 334 events that came under a new id behind a later revision, all but one had come before, up to 290 s earlier. The judge allows 100 s, and the manual gives no limit. Tap was the last to catch up, 259 s after the traffic.

## The tarballs' cases

Their reports have 129 numbered finds. For 84, a note in the journal names the find and a test that exists. Most of the rest, by their titles and some reading, have a test that no note ties to them, or concern features that are gone.
ops-7 had neither, and both its halves still failed: a wrong `--shards`, `--replicas`, `--zone`, `--join` or `--dead-after` exited with 1, and `ATMIRROR_LISTEN` outranked the file's `node`.
Both are fixed (`cli.TestAClustersWrongSettingIsAMistakeOfUsage`, `cli.TestTheSettingNodeOutranksListenWhereverEachIsSet`). No test was found for fixes-7, and it was not run again.
