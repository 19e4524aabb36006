# The cost of the fixes since the fourth release

**Question.** Did the fixes since 45b8896 slow a first load, a commit, or the lag in a burst?

## Method

One virtual machine of 32 AMD EPYC cores ran nothing else, though its host had other tenants. The builds alternated, the release first, with no warm-up, and both had the release's simulator.
The scripts drew a new seed for each run, and `burst/wide` had 41901 to 41903. Three runs each cannot rule out costs of a few percent, and say nothing of any one fix.

## At eca5c439

| Measure | 45b8896 | eca5c439 |
|---|---|---|
| `load.sh`: thousands of records a second | 801, 1,015, 996 | 1,008, 998, 890 |
| CPU for a record, in µs | 16.3, 12.4, 12.5 | 13.2, 13.3, 13.6 |
| Bytes written for a record | 349, 332, 332 | 331, 335, 329 |
| `cost.sh commit`: CPU in µs | 333, 338, 299 | 320, 325, 306 |
| `burst/wide`: median lag in s | 0.06, 0.07, 0.09 | 0.07, 0.11, 0.08 |
| p99 lag | 0.69, 0.70, 0.55 | 0.66, 1.13, 0.53 |
| p99 lag while a node is killed | 0.52, 0.29, 0.28 | 0.19, 0.28, 0.34 |
| Greatest lag, with or without the fault | 1.15, 0.85, 0.71 | 0.79, 1.48, 1.53 |
| Thousands of records loaded a second meanwhile | 547, 618, 585 | 610, 544, 561 |
| Commits that counted | 64, 71, 66% | 71, 63, 68% |

The release's first load waited 25 s for the host's CPUs. Without that run, **a loaded record takes about 7% more CPU.** Which fix costs that is not traced.
The greatest lag was higher in two runs, which were also the two that waited longest for the host. All six runs of `burst/wide` failed its 75% of commits that count, and nothing else.

## At fc189fb4

This has the checksums of records. Only the load was run again, on another such machine.

| Measure | 45b8896 | fc189fb4 |
|---|---|---|
| Thousands of records a second | 739, 1,158, 1,127 | 1,297, 884, 1,130 |
| CPU for a record, in µs | 17.3, 12.9, 13.9 | 13.5, 14.2, 13.7 |
| Bytes written for a record | 347, 335, 343 | 337, 327, 336 |

Each median lies inside the release's range, so these runs neither confirm the 7% nor rule it out.
