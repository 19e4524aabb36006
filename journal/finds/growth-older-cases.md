# The older outside cases, run again

On three crowded cores, four cases at a time, so the run judges no time. The program was 78e7d597, which is before the last fixes. Second runs and five cases of `stops` had 3e8b56ca.

| Group | Passes | The rest |
|---|---|---|
| `first` | 16 of 16 | |
| `worst` | 25 of 26 | Four of those failed in the crowd, and passed with the cores nearly to themselves: `backup-1`, `disks-1`, `history-1`, `outlets-2`. `history-2` found nothing in 136 kills, and then could not set its scene. It was not run again. |
| `sync` | 28 of 30 | K06 and K29 fail as on 886c3343. |
| `privacy` | 17 of 17 | |
| `cluster` | 12 of 13 | K14 fails as on 886c3343. |
| `relays` | 15 of 16 | K168 was stopped twice before its end. |
| `stops` | 10 of 13 | `quorum-10` and `quorum-12` wait for a dead node to lose its vote, and `record-4` for service on an empty disk. None can set its scene, probably because of the new rules for voters. That is not traced. |

The demo ended `ok` on 3e8b56ca, with its lag judged.
