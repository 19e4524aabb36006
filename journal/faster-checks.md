# Faster checks

**Problem.** `.ci/run` took 1,261 s on 32 cores, one stage after another.

Timing each test program showed that most of it was waiting. `engine` took 184 s for 186 CPU-seconds, with 16 tests at a time. `interop` took 250 s for 680.
Only `virtual` fills the machine: 1,550 CPU-seconds plain, and 3,300 under the race detector. Those are single runs on a busy machine.

| Option | Result |
|---|---|
| 32 of `engine`'s tests at a time | 184 s became 165. One test of 66 s begins late, and decides the end. |
| `interop`, and `virtual` under the race detector, beside the other race tests | Their 280 to 370 s and 250 to 300 s now lie inside that stage's 350. |
| Lint and vet side by side | 65 to 82 s together |
| Move `engine`'s tests to virtual time | Not done. It would save at most 100 s of waiting, and each test would need a process of its own. |

The stages now add up to about 850 s. The changes were not timed apart.

**What it costs.** The cores are full while the race tests run. That exposed `LeadsLeaveADistantNode`, which read the real machine's load, and a test of seven nodes in one process.
Tests in virtual time run at a lower priority, since waiting for a core changes nothing for them.
