# Finds: the operator's tools (45b8896)

    BIN=<programs> SRC=<checkout> ./run.sh CASE [control]

It needs root, `unshare` and `ip`. `lab/` is the mock network of `finds/reads`, with new cases. The counts come from that lab, built and run by the same steps; `run.sh` itself was not run. Each control passed once. Causes are from reading.

## operator-1. A plain restart erases accounts that were let back in
- **Promises:** CLU-1, ACC-2. Akin to restore-22, but with no fault, restore or recovery.
- **Trigger:** three nodes run with `--exclusions first.csv`. Its accounts are unerased and tracked. A fourth node joins with `--exclusions` naming a fresh export. An old node restarts, with unchanged settings.
- **Expected:** no change. **Got:** one account is erased again, and one untracked.
- **How often:** 2 of 2. **Control:** the fourth node gets `first.csv`.
- **Cause:** `internal/settings/lists.go:36-49` remembers only the last list's digest, so each different list makes the others new again.
- **Command:** `./run.sh two-lists`

## operator-2. A salvage drops all of a shard's labels with no warning, even beside a sound disk
- **Promises:** BAK-15, LAB-1; recovery.md: "The command names everything that it could not read."
- **Trigger:** one byte of A's largest table is flipped; `backup --salvage --data A --data B`; restore, with the labeler down.
- **Expected:** B's 6,002 labels. **Got:** "Saved and checked", no warning, and 0 labels. `/v1/labels` gives 200 and nothing, and `queryLabels` 503. By reading, they return if the labeler can replay them.
- **How often:** 1 of 1; NOT YET REPEATED. **Control:** the same damage, with B named first.
- **Cause:** `writeOtherRows` (`internal/store/shardbackup/salvage.go`) skips the damaged tag. Neither `grade` (`internal/backup/salvage.go:78-95`) nor `Loss` (`loss.go:14`) knows of labels, so the disks tie.
- **Command:** `./run.sh salvage-labels`

## operator-3. `drain` says of two nodes in three that they "can be stopped", and that stops every shard
- **Promise:** CLU-10. A new trigger for disks-10.
- **Trigger:** drain B, drain C, and stop them 15 s apart.
- **Expected:** the second drain fails. **Got:** exit 0 twice; then no shard has a leader, and reads give 503.
- **How often:** 2 of 2. **Control:** four nodes.
- **Cause:** `needing` (`internal/cluster/status.go`) and `working` (`restart.go:62`) count on a node that is already drained.
- **Command:** `./run.sh drain-two`

## operator-4. `drain` of the only node with a new app hangs in silence, while status says `balanced`
- **Promises:** CLU-10 ("fails if the node is needed"), OPS-7.
- **Trigger:** one of three nodes is restarted with `--backlinks`, and then drained.
- **Expected:** it ends, or fails with a reason. **Got:** nothing in 40 s. The node leads all shards, and status has no problem.
- **Also (1 of 1):** with `REMOVE=1`, `remove` succeeds with no warning, and commits stop: the app went live from that one node. APP-9 allows the stop, and `/readyz` names the cure.
- **How often:** 2 of 2. **Control:** no new app (0.4 s).
- **Cause:** `mayLead` (`internal/cluster/leads.go:93`) keeps the leads there, and `Drain` (`admin.go:146`) waits for them to go, so the command's check of need is never reached.
- **Command:** `./run.sh canary-drain`

## operator-5. Stopping drained nodes stops repairs for five minutes, while the probes pass
- **Promises:** CLU-10, CLU-4, B10. K133 names the rule, but here no shard has stopped.
- **Trigger:** two of five nodes are drained and stopped; `/restartz` passes; one more stops. Or (`NODES=7 WAIT=400`) four of seven are drained and stopped, and no other.
- **Expected:** a gap is repaired at once. **Got:** no repair in 90 s, with `/readyz` 200. With seven nodes it took 281 s, and with `--dead-after 20s` on five, 14 s.
- **How often:** 2 of 2 with the default `--dead-after`, one of each size. **Control:** `remove` for `drain` (0.7 s).
- **Cause:** drained nodes witness the claims to hosts' budgets until they are dead (`internal/cluster/living.go:7`, `internal/hosts/deputy.go:74`), so under half agree.
- **Command:** `./run.sh drained-witnesses`

## What held (one run each)
`recover-labels` (602 labels through a recovery from surviving copies), `remove-self` (five nodes down to one), `tap-narrowed`.

## Leads
- By reading, repeating a partly applied `unerase` fails with `ErrNotErased` (`Unerase` in `internal/engine/exclusions.go`).
- By reading, a restore undoes a later `collections set --drop`, and the guide does not say so.
- Not tried: the directory's export stream, labels through a recovery with no copy, upgrades, `export`, configuration files, and load under faults with a checker.
