# The journal

Each entry is one design decision: the problem, every option with its numbers, and what failed. An entry describes its own day, so a later one may have replaced its design.
[The manual](../docs/README.md) describes today's. `bugs/` has a note for each bug, and `finds/` the reports of independent, model-run tests.

## Where to begin

- [Open leads](open-leads.md)
- [The baseline](baseline.md)
- [Where the main job's time goes](where-the-time-goes.md)
- [What a store must do](what-a-store-must-do.md)
- [Outside assumptions](outside-assumptions.md)

## The stream

- [Knowing that the stream lost something](stream-loss.md)
- [When a served repo may be fetched](waiting-before-a-fetch.md)
- [The stream reader's CPU goes to waking up](stream-cpu.md)
- [Scale out: one node reads the relay, from four nodes up](scale-out.md)
- [Scale out past one connection: several relays, each with its own reader](several-relays.md)
- [Reading a host's own stream when the relays fail it](hosts-own-streams.md)
- [Where the protocol keeps room to grow](room-to-grow.md)
- [Saying when the mirror is stale](staleness.md)

## Verifying and repairing a repo

- [The actor derives its work from its state](actor.md)
- [Dead ends in the actor](actor-dead-ends.md)
- [Frames and proofs](proofs.md)
- [Signatures: libsecp256k1 where it is installed, secp256k1-voi elsewhere](signatures.md)
- [Faster checks](faster-checks.md)
- [Exports in any order, in bounded memory](exports.md)
- [One record is refused, and not its repo](refused-records.md)
- [A repair asks for what is new first](repairs.md)
- [Repos that commits wait for are repaired first](repair-order.md)
- [A repo is behind for as long as its host says so](behind.md)
- [Every repo and host has a next look](next-look.md)
- [Deadlines do not use the date](clocks.md)
- [A large change is written ahead, published small, and drained](large-changes.md)
- [Splitting the shard's leader](shard-split.md)

## Identities and account status

- [Evidence and one verdict, for identities and account status](evidence.md)
- [The order of evidence about an identity](identity-order.md)
- [Identity lookups after a cold restart](identity-lookups.md)
- [One budget for lookups, and paced scans](lookup-budget.md)
- [Loading while the directory's export is read](first-load.md)
- [How far the directory has come](how-far-the-directory-has-come.md)
- [Which keys may be used after a gap](keys-after-a-gap.md)
- [Keys and lists before the loads that wait for them](keys-before-loads.md)
- [Handles are checked when somebody asks](handles.md)
- [Who decides an account's status](account-status.md)
- [What a purge leaves behind](purges.md)
- [Purges and returns while the export is down](purges-without-the-export.md)
- [Labels](labels.md)

## Hosts

- [Host budgets: follow the host's count, and pace only what it does not state](host-budgets.md)
- [One procedure for unstated limits lost to a learner for each kind](one-procedure.md)
- [Refusals at a far, fast host](far-host-refusals.md)
- [Slow hosts](slow-hosts.md)
- [Hosts that hang](hanging-hosts.md)
- [A refusal is evidence, not a verdict](misjudged-hosts.md)
- [Dispatch: slots, and who may hold one](dispatch.md)
- [A deputy keeps the budgets of a stopped shard](deputies.md)
- [Sweeps: ten minutes with a listing that takes 560 s](sweeps.md)
- [Listings for 30,000 hosts](many-hosts.md)
- [Where a load's requests go](requests-per-repo.md)
- [Open files: fixed shares, and no waiting with something else in hand](open-files.md)

## Lag and load

- [One scheduler: idle cores by the millisecond, and little in front of the log](scheduler.md)
- [The gate: measured time, small floors, and no idle cores](the-gate-by-measured-time.md)
- [One pool for live work](live-pool.md)
- [How backfill yields](pacing.md)
- [One lateness, one share](one-share.md)
- [One beat for a live commit](one-beat.md)
- [Checks take turns when a node falls behind](overload.md)
- [Catching up, and the audit's late commits](catching-up.md)
- [What stalls a commit, and what starves a Tap client](what-stalls-a-commit.md)
- [Putting merges off in a burst](merge-debt.md)
- [No shard waits for another](no-shard-waits.md)
- [Staying inside a memory limit](memory.md)
- [A floor under the heap](heap-floor.md)
- [A budget for clients](client-budget.md)
- [A shorter beat](a-shorter-beat.md)

## Cost

- [The CPU of a commit, apart from its signature](commit-cpu.md)
- [What a loaded record costs](cheaper-loads.md)
- [The cost of a small repo](small-repos.md)
- [Small repos in runs, and a bound on jobs](loads-in-runs.md)
- [The cost of rows](cost-of-rows.md)
- [What a repo costs at 4M](scale-up.md)
- [Why a repo got dearer as the store grew](ten-million-repos.md)
- [The states of active repos stay in memory](active-states.md)
- [A start that does not wait for all repos](cold-start.md)
- [The cost of the last fixes](cost-of-the-last-fixes.md)
- [The cost of the fixes since the fourth release](cost-of-the-fixes-since-the-fourth-release.md)
- [What a live commit writes](bytes-of-a-commit.md)
- [Raft's steps on one goroutine](convoys.md)
- [A live commit, against 886c3343](a-commit-against-the-release.md)
- [Reading an app's private keys for a commit](private-keys.md)
- [Why loads became slower than in 886c3343](the-slower-load.md)
- [What a load writes, and one budget for it](what-a-load-writes.md)
- [A slow node: wait for it, let it trail, or have it do less](a-slow-follower.md)

## The store

- [Disk space has one owner](disk-space-has-one-owner.md)
- [Packs keep base32 text as bits](packs.md)
- [Packs in columns](packs-in-columns.md)
- [Packs or rows, and folding one into the other](folding.md)
- [Packs and stages are written once](written-once.md)
- [The apps' rows are layers that each replica merges](layers.md)
- [One sorted index for each node](node-index.md)
- [Posting lists, and what the index's rows cost](posting-lists.md)
- [Splitting the store, and where old formats live](store-packages.md)
- [Scrubbing, and what to do about damage](scrub.md)
- [Sealed private keys](sealed-keys.md)

## Apps and reads

- [Testing apps, reading many prefixes, and the public types](app-kit.md)
- [Only the live version of an app may hold anything up](app-versions.md)
- [The slowest reads](reads.md)
- [One barrier for all of a read's groups](one-barrier.md)
- [Reads share their work, and are refused when there are too many](counter-totals.md)
- [Rankings and windows](rankings.md)
- [Who says whether an answer is whole](whole-answers.md)
- [Larkfeed's rows](larkfeed-rows.md)
- [An account likes a post once](one-fan.md)
- [Larkfeed's search: scripts without spaces, and keys from the future](search-without-spaces.md)
- [Larkfeed's search: syntax, counts and rankings](search-syntax.md)
- [Reads in batches](batches.md)
- [Backlinks](backlinks.md)
- [A scenario for data that is larger than memory](reads-at-depth.md)
- [What a read costs outside the store](reads-outside-the-store.md)
- [Counting and ranking a range](count-and-rank.md)
- [When a record was first seen, and what a rebuild costs](first-seen.md)
- [Counters sent to the shard that owns their key](keyed-counters.md)

## Consumers and outlets

- [What a reader of the lake can rely on](lake-readers.md)
- [One change log, and consumers as positions](change-log.md)
- [The feed: binary in the log, JSON at read time](feed.md)
- [The feed with many shards](feed-at-many-shards.md)
- [Why consumers and returning accounts were late](late-consumers.md)
- [A resumed consumer gets every repo again](resumed-consumers.md)
- [Tap's channel on top of the feed](tap.md)
- [Tap: holding back, in place of mending](tap-hold.md)
- [Tap: mends from the log, in place of holding back](tap-mends.md)
- [Tap: clients that read ahead, and many failing repos](tap-timeouts.md)
- [Tap: checks of handles are stored](stored-handle-checks.md)
- [Tap's webhooks, from a cluster](webhooks.md)
- [A Jetstream cursor over shards that do not wait for each other](jetstream.md)
- [A seq that holds on every node](jetstream-v2.md)
- [Where an export's work is done, and how a sink changes its workers](export.md)
- [Parquet that stays current](export-follow.md)
- [The PostgreSQL sink](postgres.md)
- [Exact counts in ClickHouse, which has no transactions](clickhouse.md)

## Replication

- [The Raft log is append-only files, not a second Pebble](raft-log.md)
- [Telling damage in the log from a torn write](log-damage.md)
- [Nodes watch each other, and groups sleep](failure-detection.md)
- [Peer transport: four connections, and a watchdog that counts bytes](peer-transport.md)
- [A follower that never caught up](catch-up-flow.md)
- [Side-loaded entries](side-loaded-entries.md)
- [Snapshots are pulled, and written in place](snapshots.md)
- [A rebuild that always ends, and a faster one](rebuilds.md)
- [Sealed starts, and empty disks that take a seat](sealed-starts.md)
- [Every restart is treated as an old disk](old-disks.md)
- [One run of a node at a time](clones.md)
- [An absent node loses its votes after 10 s](absent-votes.md)

## The cluster

- [Joining: an empty disk asks before it founds](joining.md)
- [Placement: a stored target, stateless steps, and nothing on the data path](placement.md)
- [Sixty-four shards](shard-count.md)
- [Zones: one ranking for every move, and no rebuild in an outage](zones.md)
- [Each node judges itself, by how long its work waits](fitness.md)
- [Leads follow spare cores](relief.md)
- [One record of settings](settings.md)
- [Who may use which route](access.md)

## Scope, hiding and erasure

- [Changing the collections of a running mirror](changing-collections.md)
- [Choosing repos by a collection](signal-collection.md)
- [Erasing a person, and hiding on the operator's word](erasure.md)
- [An erasure that waits for consumers](erasure-waits.md)
- [Tickets for orders](order-tickets.md)
- [One order of orders and liftings](one-order-of-orders.md)
- [A node's list acts once](lists-act-once.md)
- [Hidden accounts leave an app's counters](hidden-counts.md)
- [Reading a list of exclusions](reading-a-list.md)

## Backups and recovery

- [Backups in a bucket](backups-in-a-bucket.md)
- [A second backup holds what has changed](backups-of-changes.md)
- [After a restore: consumers, ids and catching up](after-a-restore.md)
- [A consumer after a restore: exact or refused](exact-after-a-restore.md)
- [A shard's history forks](forked-histories.md)
- [A recovery starts from the newest of everything](recover-from-the-newest.md)
- [Which copy of a shard has the most](the-fullest-copy.md)
- [A salvage of a shard with damage outside its records](salvage-around-damage.md)
- [What goes back with a shard](what-goes-back-with-a-shard.md)
- [Lost tracks, and the schedule](lost-tracks.md)

## Upgrades

- [A cluster version](cluster-version.md)
- [No cluster runs below version 6](oldest-running-version.md)
- [Version 8](version-8.md)
- [An upgrade under faults, and on a real directory](upgrade-faults.md)

## How we test and measure

- [A simulated network that stores nothing](simulator.md)
- [Simulating 30,000 hosts and 40M repos](simulating-the-customer.md)
- [The simulator's lateness, and the shape of its records](an-honest-measure.md)
- [The checker: what counts as an excuse, and how we know that it can fail](checker.md)
- [One recorder of clients' requests](one-recorder.md)
- [Faults without root, and scenarios that prove them](scenarios.md)
- [A scenario for the real network](real-network.md)
- [Offering more than the nodes can apply](overload-scenario.md)
- [A whole cluster in virtual time](virtual-time.md)
- [A scale model of one node's store](scale-model.md)
- [Flaky tests: six were bugs in the product](flaky-tests.md)
- [The loosened tests, read again](loosened-tests.md)
- [The eased tests, tried again](eased-tests-tried-again.md)

## Runs

- [The first release's figures, run by run](first-release-figures.md)
- [Earlier figures](earlier-figures.md)
- [The sixth release's figures, run by run](sixth-release-figures.md)
- [The burst, the rebuild, the export and the sink, run by run](burst-runs.md)
- [The scenarios at full size](full-size-runs.md)
- [An independent check on five machines](independent-check.md)
- [A billion records on 24 machines](a-billion.md)
- [Forty million repos on separate machines](forty-million-repos.md)
- [The release review](release-review.md)
- [What the fixes of wrong answers cost in lines](lines-of-the-fixes.md)
