# Commits are late while a cluster grows from a busy node (open)

**Found by** the audit (K8).

**How it showed.** `drill --seed 52603 --steps old,wipe --cores 2 --record=--rate=3750 --record=--repos=15000`, with the step `old` cut to 6 s: during the growth 2,449 commits took up to 10.6 s,
consumers were up to 21 s behind, and four accounts were shown again after 7 to 10 s. No answer was wrong. With `--cores 4` and 3,000 commits a second, the longest lag there was 2.5 and 3.0 s.

**What is known.** The first node used 1.9 of its 2 cores before the others joined. It then also sent about 160 snapshots and every shard's log, and had 36 of the 64 leads after 25 s.
Its oldest event was never over 3 s old in the samples, and the alert `Unavailable` stood for much of that time. So a commit may wait mostly in a change of lead. That was not proved, and no fix was tried.

**At full load,** `drill --steps pause,old,wipe` ran on a 32-core virtual machine with nothing else on it, in turn on the release and on deb6f00. Its host had other tenants.

| Seed | Build | Longest lag in the growth | Commits over 5 s | Seconds that the run's CPUs waited for the host's |
|---|---|---|---|---|
| 60611 | 587801a | 13.8 s | 1,370 | 289 |
| 60611 | deb6f00 | 12.5 s | 25,746 | 163 |
| 60612 | 587801a | 4.2 s | 0 | 29 |
| 60612 | deb6f00 | 9.7 s | 320 | 259 |
| 60613 | 587801a | 13.7 s | 50,949 | 438 |
| 60613 | deb6f00 | 5.02 s | 1 | 6 |

So the two builds do not differ, and the two runs that got their CPUs were at or near the limit. The first node used 6.4 to 6.8 of its 8 cores ten seconds into the growth, and the median lag stayed under 0.15 s.
That leaves little margin, but does not show that the hardware could not have kept the promise: a few shards wait far longer than the rest.
The wipe after an old disk took at most 3.7 s on the release and 2.0 s on deb6f00.

A whole `faults` at 4cdbad4 was also run beside builds and tests, with about 2.5 cores a node. Lags reached 137 s, and the clone lost to its original since its [start waited](start-waits-for-a-compaction.md). Of 8.2M commits none gave a wrong answer.

**A fix was tried, and did not end it.** A growth in virtual time, where CPU is free, showed that [a lead was offered to a voter that had to ignore it](lead-offered-too-early.md).
That is mended, and such a growth now takes at most about 2 s from a commit, also with migrations. At full load it made no difference that three runs can show.
These are of `drill --steps healthy`, in turn on the commits before and after, on a 32-core virtual machine with other tenants:

| Seed | Build | Longest lag in the growth | Commits over 5 s | Seconds that the run's CPUs waited for the host's |
|---|---|---|---|---|
| 60611 | e235720 | 6.4 s | 85 | 29 |
| 60611 | 3a2d50d | 10.5 s | 396 | 76 |
| 60612 | e235720 | 3.2 s | 0 | 3 |
| 60612 | 3a2d50d | 2.5 s | 0 | 12 |
| 60613 | e235720 | 5.3 s | 6 | 7 |
| 60613 | 3a2d50d | 7.7 s | 484 | 123 |

All six drills exited with 1. For the two with no late commit we do not know why, as only the head of each verdict was kept.
A busy repo there has about 37 commits a second, so a few hundred late ones are a repo or two, and not a shard. That points to a lookup or a host's budget, which was not traced.

**Test.** `virtual.TestGrowthSeeds` guards the five seconds where CPU is free. Only the drill shows the bug, since it takes a node that is short of CPU.

**Related, and open.** Twice an account whose takedown was lifted near the loss of a node was shown after 5.1 and 5.9 s (K11). In the first, the return came 0.7 s before the loss. The return needs a request to its host,
and most hosts there allow 1.3 a second. A [budget's new owner](../../docs/internals/hosts.md) waits longer for such a host, which would explain it. That was not traced.
A later run of `procedures`, beside builds and tests on the same twelve cores, missed by up to 1.8 s in its first half minute, while the hosts' budgets were new. That was not traced either.
Consumers after a restore or a cut (K9, K10) were at most 3.6 s behind at this load, so those were not reproduced.

**Traced, and a second fix.** On seed 70102 the growth's p99 was 2.6 s, and one repo's commits took up to 7.5 s. The directory's log showed its lookups at 36.5, 39.8 and 47.4 s, so it was a repo that needs one every 2 s after an `#identity` event.
A lookup takes four steps on the repo's queue. Its commits, which go to the inbox unchecked meanwhile, still waited for turns to be checked, so each step could bear the node's lag again. They now take no turn.
That cause was read from the code, and has no test, since CPU is free in virtual time.

An account came back after 6.2 s in the same run. Its event was 3 s late, and then the first node was found unfit and handed over its leads. A new owner of a host that allows 2.7 requests a second waits 2.1 s before its first, by arithmetic.

A new leader's wait now also counts as soon as it has caught up, so the first node has peers to compare with sooner. With both changes, on seed 70106, it was unfit 6 s into the growth instead of 11, and the longest lag was 3.75 s.
That is one run, and earlier builds passed some too, so it does not show that the bug is gone. The two changes were not timed apart.

Both runs also failed after the traffic had ended, when the hosts lift their limits and most repos load at once: the `full` consumer got a few changes up to 15.8 s late. That may be why the runs above failed with no late commit.
