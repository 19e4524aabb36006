// Package store lays a shard's data out in Pebble.
//
// A [View] reads, and a [Writes] collects a batch that the shard's leader sends
// through its Raft log. Beside this package, pebbledb looks after the files, bulk holds
// the large values, layers keeps the apps' rows, and shardbackup copies a shard out. internal/kv lists the keys.
//
// Three things are too large for one batch, and each becomes visible through
// one small write instead:
//
//   - A repo's records go into the packs of a new copy, which nobody reads
//     until the repo's state names it.
//   - An app's rows go into the sorted blocks of a stage, which becomes one of
//     the layers that readers merge.
//   - An app's log items go into a run, which one row of the log points to.
//
// All three are named by a number that is never reused. Until publication an
// intent row marks it, so that a new leader can delete what its predecessor
// left half written.
package store
