# Open leads

`finds/growth-*.md` has the reports of independent, model-run tests of this round's work. `bugs/` has each fix, attempt or argument. [Known issues](../docs/known-issues.md) names the open bugs' tests.

## Wrong answers that are left

| What | State |
|---|---|
| A slow Tap client applies a late verdict on a handle after a newer status or handle, if the hub moves | New with `stored-handle-checks.md`. `TestALateVerdictIsHeldAfterAMove` is expected to fail. |
| An import hides again what was unhidden before version 6, in a mirror that never had a list (lists-1) | Expected-failure test. The guard is also off while an 886c3343 node runs. |
| `live` stays true while inboxes drain and the relay is silent | Traced, with no test. The fix for `live` during a replay has only a unit test. |
| A retraction is overtaken if the node that follows a labeler changes while its history is read again | By reading |
| A salvage from running nodes reads one replica's orders | It says so if they are damaged. |
| K106 in the packer and for stale rows; K114 for accounts that format 1 purged | Fixed in part |
| K178 for Jetstream's second protocol; mends-8 for copies without file times; K179 for views that do not sum; K104 for consumers other than Tap | **Only argued,** in `finds/growth-outlets.md`. Each still needs a real attempt. |
| K211: a source's kind is inferred, where the plan was to demand it | A relay with an archive and no `listHosts` can pass for a host. |
| `overload` on 886c3343 folded sound commits into ten snapshots after its pause; `TestLinkSeeds/23` did likewise once, on a node whose clock was an hour off | Untraced |

The fixes of wrong answers were meant to remove more lines than they add. By their commits they **add about 400**: the hold, the lists, the private keys and the old versions took out 1,150, and marks (700), stored handle checks (370) and the testers' fixes put back more.
Candidates for deletion: the census that marks still need before version 7, and the fallback to bytes in Tap's webhook.

## Voters (`sealed-starts.md`)

- **A wipe that overlaps another machine's reboot waits for `trust-disk`, even with all nodes up,** and with five copies too. A clean reboot or a deleted pod loses the seal. The recorded runs leave that pair out.
- On three nodes, a node that ends before it has noticed another's loss waits about half the time.
- After `--dead-after`, a running copy and an old disk together can still lose a write.
- `stop-pair` failed one run of twenty on starved cores: the resumed node stayed down for 25 s. No log was kept.
- The twenty recorded runs were on starved cores and before the last commits, so they judge no time. Their checker was changed in three ways that nobody else has read (`finds/growth-record.md`). It is not yet part of `audit/`.
- Only one of five upgrades still had traffic at the raise. Not run: `upgrade.toml` at full load, record-4, most of `stories.py`, and `-plant`.
- Four overloaded runs sent 16 or 17 requests in a window that allowed 15. Delays on the way are a guess.

## The real network (`slow-hosts.md`, `room-to-grow.md`)

- `internal/hosts` is in three parts, but grew from 11,400 lines to 12,000. Leasing hosts to nodes apart from shards would delete the deputies. Handle checks, relays' status and rounds of questions keep timing of their own.
- `TestASlowHostsLimitHoldsWhileItsStreamOpens` failed about one run in ten: one refusal just after a kill, with slow exports open. The cause is unknown. It passed 20 of 20 after the last change to the limiter.
- `small/real-network` repeats 5.9% of one host's work, so it is not in `twins_test.go`. An export that always lacks a block is asked for ten times in 28 s; the early retries in `actor/retry.go` are the suspect (`real-network.md`).
- `real-network/kills` ran once: exact, at 1.74 times the floor against a guessed limit of 1.6.
- K106's checksum costs about 190 ns a record, and made the walk of an export 30% slower in a noisy trial. Tap's backfill took a tenth longer, within the noise.
- `@atproto/tap` is recognized by its handshake, so that floats do not end it. Take that out once it parses them.
- Nothing lists the repos that have refused records. The new protocol cases did not run in a mixed cluster.

## Ready for the speed work

- `overload.toml`, `first-load/millions.toml` and `relay/in-turn.toml` exist, and 886c3343 fails each, scaled down. `millions` has a guessed limit on the share timed. `serve/deep.toml` is not written.
- `relay/in-turn` shows the 12 s of lag: when one relay goes down, a silent connection to the other is not replaced until its doubled wait has passed (`firehose.reconnects.tooQuiet`).
- The simulator's lateness fell from 18-111 ms to 7-19 ms at p99 in a half-size stand-in. `burst/wide` has not run with it, nor on this round's product.
- The simulator has `repos.languages` and `repos.closed`, for languages and likes of posts that exist.
- Under faults every few seconds Tap's holds add up, and one delete waited 155 s. A second saved position would end that.

## No longer guarded by a test

Since no cluster runs below version 6: a labeler's second reading after the raise to 6, a recovery with tracks from before it, a loss accepted before it, a restore's list as format 2 noted it, and the raise to 6 of several nodes.

These outside cases are outdated, and have successors that someone else has checked: `listed-2`, `K115`, `sinks-7`. `backup-4` cannot set its scene.

## From the last round, still open

- **Shards or nodes wait:** K119, K134. **Damage:** K126, K127. **Late:** K118, K132, K133, K136, K140, K150 to K157. **Untraced:** K144 to K149, K196, seed 4419169.
- A lifted takedown lingers for five minutes after a restore. One moved and deleted account fails apps' reads for minutes after a recovery.
- By reading: a flood of `/restartz` counts against everybody's sockets, and crowds with the password can starve the sinks.
- Not run since 886c3343: the drill, a record at full load, `go test` on two cores, and the groups `heavy`, `slow`, `relays`, `sync`, `privacy`, `cluster` and `worst` as a whole.

## CI

The full run has not passed on the last commits. Under the race detector on crowded cores, `TestConsumersOfFormat2GoOnFromTheirCursors` and `TestACursorOfFormat1IsKnownAfterAChainOfRestores` failed once with no shard answering, and `TestAPlainRouteSaysThatItsAnswerIsPartial` once with `unknown`. The first two pass alone; starvation is a guess.
`TestFiveCopiesSeeds` takes over seven minutes there. The race checks of `labels` and of most of `virtual` have not finished on this round's code.
