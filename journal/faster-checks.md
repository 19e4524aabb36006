# Faster checks

**Problem.** `.ci/run` took 1,261 s on 32 cores, one stage after another.

Timing each test program showed that most of it was waiting. `engine` took 184 s for 186 CPU-seconds, with 16 tests at a time. `interop` took 250 s for 680.
Only `virtual` fills the machine: 1,550 CPU-seconds plain, and 3,300 under the race detector. Those are single runs on a busy machine.

| Option | Result |
|---|---|
| 32 of `engine`'s tests at a time | 184 s became 165. One test of 66 s begins late, and decides the end. |
| `interop`, and `virtual` under the race detector, beside the other race tests | Their 280 to 370 s and 250 to 300 s lay inside that stage's 350, for about 850 s in all. Lost (895d220): see below. |
| Those two beside each other only | Chosen. The shorter one costs nothing. |
| Lint and vet side by side | 65 to 82 s together |
| Move `engine`'s tests to virtual time | Not done. It would save at most 100 s of waiting, and each test would need a process of its own. |

The changes were not timed apart.

**Why the fastest order lost.** The cores were full while race tests ran on the real clock, and two runs of three failed for that. `LeadsLeaveADistantNode` read the real machine's load,
and a test of cursors took a heartbeat for the answer. Both are mended, but others of their kind are likely.
Tests in virtual time run at a lower priority, since waiting for a core changes nothing for them.
