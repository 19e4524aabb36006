# Finds: clients and connectors (111da61e)

    BIN=<new programs> OLD=<45b8896's> SRC=<checkout> feeds/run.sh CASE      # CONTROL=1 leaves the trigger out

It needs root, for a network namespace. Each case failed in 2 of 2 runs, and its control passed once. Causes are from reading.

## feeds-1. Tap repeats an acked create and never the delete after it, so the app keeps a deleted record (regression, 47d85c23)
- **Harm:** an app that was right becomes wrong for good, in silence. Only one that keeps the `rev` of deleted records is safe.
- **Promises:** TAP-2, TAP-9; tap.md: "Events are ordered within each repo", "the events that overtook it come again". The manual excuses only the slow event itself. Here the victim is *another* record, whose create and delete were both acked in time.
- **Trigger:** a webhook answers one request after 55 s. The mirror begins to repeat the 202 acked events that overtook it. The hub stops meanwhile: another account's erasure ends in that shard (no fault). By reading, any move of shard 0's lead does too, as in a rolling restart.
  On `/channel` it takes only one client, which reconnects and later sends the ack that it had not got out (`repeat-cut`: a SIGTERM restart, 2 of 2; with `CUT=erase`, 1 of 1).
- **Got:** create, delete, create. **Controls:** no erasure or restart (the delete comes again); and 45b8896 with the whole trigger (`RELEASE=1`) ends right.
- **Cause:** `settleDoubtsLocked` (`internal/tap/doubts.go`) repeats events from memory that lie before the saved ack. Nothing holds that back, or hands the rest to the next hub. `audit` (`audit.go`) even stops the hub *because* a repeat is under way (`forgetDoubts` gives false).
- **Commands:** `./run.sh webhook-repeat-cut`, `./run.sh repeat-cut`

## feeds-2. The ClickHouse sink ends with status 0 while a batch is half published, so the manual's new view counts it twice
- **Harm:** a view has 211 likes and `records` 111, for good. The rest of sinks-2.
- **Promises:** CH-2; clickhouse.md: "If it ends with an error, a batch is half published: start it and stop it again first"; `Sink.Run` "returns nil once ctx ends with no batch half published".
- **Trigger:** SIGTERM while ClickHouse is unreachable in the middle of a batch gives the new error, rightly. The user starts the sink and stops it 5 s later, as told. It is still standing by for its predecessor's lease (about 9 s, with a warning in its log), and exits 0. The user makes and fills the view. By reading, so too if ClickHouse is still unreachable at the second stop.
- **Control:** 30 s before the second stop.
- **Cause:** `Sink.Run` (`client/clickhouse/sink.go`) looks for batches only in `previous`, which is nil if this process never took over.
- **Command:** `./run.sh ch-false-clean-stop`

## feeds-3. After a restart, `queryLabels` answers 200 with 260 of 6,000 labels
- **Harm:** wrong answers with `loaded: true`, `behind_s: 0` and no alert. By reading that lasts until the listing has been read again, at 250 labels a second: over an hour for a million.
- **Promises:** LAB-3, and so LARK-5; "An answer that may lack something says so".
- **Trigger:** a new labeler's stream has lost its start (`OutdatedCursor`), so the mirror reads its `queryLabels`, and rightly answers 503 meanwhile. The node is restarted with SIGTERM. By reading a move of the first shard's lead does the same.
- **Control:** no restart (503 until it has all 6,000).
- **Cause:** `comparison.cut` (`internal/labels/compare.go`) is only in the follower's memory, while `send` (`reading.go`) saves the place past the gap. The next follower resumes there, gets no notice, and sets `HeardAt`.
- **Command:** `./run.sh labels-cut-restart`

## feeds-4. The upgrade renumbers a resumed Tap's events: one id names two
- **Harm:** 20 or 21 of 26 unacked ids name another record afterwards, so an app that skips ids it has seen can lose events.
- **Promises:** TAP-3, UPG-2, BAK-8; "A resumed Tap ... its ids stay put".
- **Trigger:** under 45b8896, an account was untracked, tracked and untracked; the mirror was restored, and `tap` resumed. It has yet to ack past that account's turn when the node is upgraded, with no raise. 4 of 4. A random run with restores, resumes and mixed versions met such clashes three times, with no account planted
  (`NODE_PROGRAM=$OLD/atmirror SEED=12 SHARDS=4 SECONDS_=150 AWAY=30 FAULTS=roll,roll,restore/sink,resume ./run.sh fuzz`; sinks-7 on the old nodes may share the blame). Its app, which ignores ids, ended right.
- **Control:** the same restart with the old program.
- **Cause:** the new case with `p.bare` in `scan` (`internal/changelog/grant.go`) gives slots at a turn that 45b8896 skips. It depends neither on the cluster's version nor on which release made the resume.
- **Command:** `./run.sh upgrade-resumed-ids`

## feeds-5. While the directory is down, one label with a bad signature stops all of that labeler's labels (regression)
- **Harm:** later labels and retractions do not come (watched for 120 s), and reads go on without them. `behind_s` shows it.
- **Promise:** LAB-1; "Labels are not lost when a labeler ... sends a bad frame". The manual names no such dependence.
- **Trigger:** the directory answers 503, and the connected labeler sends one label that its key has not signed. By reading, a directory that fails only `/log/audit` is enough.
- **Controls:** no bad label; and 45b8896 with the whole trigger (`RELEASE=1`). Both bring the next label at once.
- **Cause:** `isSigned` (`internal/labels/reading.go`) ends the connection if the former keys cannot be fetched, and `Follow` cannot begin another without the directory.
- **Command:** `./run.sh labels-bad-signature`

## feeds-6. Another account's erasure cancels the repeat that a slow Tap client is promised
- **Harm:** K115 returns: the app keeps a deleted record.
- **Promise:** tap.md: "If that client acks within ten minutes, the newer events come again."
- **Trigger:** two clients. One takes 55 s over a create, which the other gets with its delete. Somebody else in that shard is erased meanwhile.
- **Controls:** no erasure; or that account is only deleted (`CUT=delete`).
- **Cause:** `forgetDoubts` (`internal/tap/doubts.go`) drops those of the whole shard. By reading, every new hub loses them too.
- **Command:** `./run.sh doubt-forgotten`

## feeds-7. After a restart, a check with no answer turns a verified handle into `handle.invalid` (minor)
- **Promise:** tap.md: "A check that gets no answer changes nothing"; the changelog: "is not called invalid".
- **Trigger:** the app has a verified handle. The node restarts. The account moves, with the same handle, while its DNS gives SERVFAIL for over a minute.
- **Control:** no restart (the handle stays).
- **Cause:** `loosenLocked` (`internal/tap/unchecked.go`) takes the last verdict from `Recall`, a cache of one node, 24 hours and 100,000 handles. By reading, most accounts of a large mirror miss it with no restart.
- **Command:** `./run.sh handle-invalid`

## feeds-8. A quick rolling restart makes a webhook get a delete during its create
- **Harm:** the app keeps a deleted post.
- **Promises:** TAP-9; "Webhooks keep a repo's order through ... changes of leader". tap.md excuses a request that timed out, "or whose node failed, was paused, or was the only one and stopped". None is the case.
- **Trigger:** a request takes the app 25 s of its 30. Three nodes are restarted with SIGTERM, each after `/restartz` passes, the hub's first. That takes 10 s.
- **Control:** only the hub's node is restarted.
- **Cause:** `openRequests.serve` (`internal/tap/succession.go`) notes a given-up request under `stoppedNode`, in memory, and `endRequests` hands on only `repos(stoppedNode)`, which leaves just those out. So the note is gone once the other two have restarted.
- **Command:** `./run.sh webhook-roll`

## feeds-9. A quiet labeler whose stream has aged out makes reads of labels fail for 330 s (minor)
- **Promise:** labels.md, "How the mirror knows that it has them all", names 25 s and a minute, and no five minutes.
- **Trigger:** a new labeler answers `OutdatedCursor` and has no frame left; its `queryLabels` has five labels. **Control:** one frame is left (11 s).
- **Cause:** `askForHead` (`internal/labels/head.go`) waits `emptyFor`, and `compare` does not begin before that.
- **Command:** `./run.sh labels-window` (prints the time; it does not judge)

## feeds-10. One unanswered handle and a run of erasures make a healthy Tap consumer fall out of the log (regression)
- **Harm:** an app that acks everything at once is sent that account's acked events again at every erasure (201, 301 ... 1,001 for each 100 new posts), and then lapses and gets nothing more. Any account can name such a handle.
- **Promises:** TAP-5, TAP-6; tap.md names only an event "that is never acked" as a way for a connected app to fall out.
- **Trigger:** no fault. An account's new handle gives SERVFAIL, and the operator erases another account of that shard every 19 s. The repeats need only erasures under a minute apart. The lapse needs the run to last as long as the log: the case has `--feed-keep 180s`, and by default that is 72 h, or 10 min at least under `--feed-size`.
  By reading, erasures in any shard with such a handle count, since the whole hub stops, and the app keeps the account's former handle meanwhile.
- **Controls:** a handle that clearly names nobody; and 45b8896 with the whole trigger (`RELEASE=1`). Neither repeats or lapses.
- **Cause:** a check holds the saved position until `checkPatience` has passed. So `audit` finds the shard unacked, and stops the hub with `errErased`. `inheritChecks` (`internal/tap/unchecked.go`) keeps only loose checks, and `beginCheckLocked` starts the wait again.
- **Command:** `./run.sh handle-holds-ack`

## What held
- Three random runs to and fro between 45b8896 and this code, and then the raise (`NODE_PROGRAM=$OLD/atmirror FAULTS=roll,node/sink ./run.sh fuzz`; one with a webhook; one with four nodes, ClickHouse, and both releases' PostgreSQL sinks).
  No cursor was refused and no id clashed. 36 feed consumers, Tap, four Jetstream clients of both protocols and the sinks ended like the mirror.
- Three runs of this code with a resumed Tap through restores, or recoveries and `trust-disk`. Two had a ClickHouse view keyed by `rev` and `arrived_at`.
- `labels-roll`: `queryLabels` paged across mixed nodes, `/v1/labels` and `/followed`, through rollbacks, the raise, erasures and their undoing, a pause and a kill. The ranking's counts did not change during it.
- `labels-renumber`: a labeler that uses its numbers again, before and after the raise, and a restore.
- `stalled-refusal`: a dropped consumer that does not read holds up neither `erase` nor a stop.
- `pg-index`: 20,000 records that fail a cast or a generated column arrive as text, though in about a minute.

## Leads
- An index that also reads `exact_json` still stops the PostgreSQL sink on a long value (`pg-index`, once). By reading, so does one that fails on `rkey`.
- By reading, Tap notes no more doubts beyond a sixteenth of its memory, in silence; and a client that acks each event twice is sent the repeats for ever.
- By reading, a restart of the node that holds a view ends a long ranking, which begins again from nothing.
- Not tried: labelers' former keys, sites' rate limits for handles, the npm client, and cuts of the network.
