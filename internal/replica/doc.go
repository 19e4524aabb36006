// Package replica runs a node's Raft groups over one shared log and one shared data store.
//
// A group owns the data keys that start with its two big-endian bytes; those whose third byte is 0
// are this package's. An entry is one Pebble batch, applied atomically with the applied index. The
// data store has no WAL: after a crash it is some seconds old and the log replays the rest, so the
// log is trimmed only below an applied index that has been read back from flushed tables.
//
// # Who runs what
//
// Each group has one goroutine that owns its Raft state machine and never waits for a write. It hands
// entries at once to the peers' queues and to the log, whose one writer syncs for all groups, and
// committed entries to the group's own applier. Results come back through its mailbox.
//
// # Failure detection
//
// Nodes, not groups, watch each other: every tick a node pings its peers, and says how long ago it
// heard them. Followers are never ticked. They campaign when their leader's node goes silent
// (election.go), so an idle group costs one heartbeat a second and a busy one cannot starve its way
// into an election. Silence is counted in the watcher's own ticks, which stall when it does.
//
// # Old disks
//
// Raft assumes that a node remembers what it acknowledged. A disk restored from a copy does not, and
// nothing on it shows that. So a replica starts in doubt (doubt.go), unless a seal in the machine's memory
// shows its disk to be current (seal.go) and the peers agree (vouch.go). An empty disk is the oldest copy of all
// (blank.go). If a copy runs beside its original, the peers listen to only one of the two (incarnation.go).
//
// # Replicas without data
//
// A replica that is too far behind, or damaged, is hollow: it keeps its log position and votes, but
// takes no entries until it has pulled a snapshot (fetch.go). Raft's own snapshot message serves only
// to say that the leader's log no longer reaches back far enough.
package replica
