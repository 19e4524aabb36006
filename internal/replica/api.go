package replica

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/fitness"
	"github.com/larkfeed/atmirror/internal/replica/raftlog"
	"github.com/larkfeed/atmirror/internal/sched"
)

// MetaGroup is the group that holds membership and placement. Shards are the groups from 0 up.
const MetaGroup uint16 = 0xFFFF

// Defaults for Config.
const (
	DefaultTick          = 100 * time.Millisecond // a silent leader is replaced after 1 to 1.3 s
	DefaultLogBytes      = 16 << 30               // 160 s of writes at 100 MB/s
	DefaultSnapshotBytes = 1 << 30                // most of a 10 Gbit/s link
)

// MaxBatchBytes bounds a batch handed to Transport.Send, and MaxEntryBytes one proposal.
const (
	MaxBatchBytes = 64 << 20
	MaxEntryBytes = 48 << 20
)

var (
	// ErrNotLeader means that this node does not lead the group, or no longer does.
	ErrNotLeader = errors.New("replica: this node does not lead the group")
	// ErrNotReady means that the local replica cannot answer yet: it is being installed, or has not
	// caught up since the node started.
	ErrNotReady = errors.New("replica: the local replica is not caught up")
	// ErrNoReplica means that this node holds no replica of the group. It is also an ErrNotReady.
	ErrNoReplica error = notReady("replica: this node holds no replica of the group")
	// ErrClosed means that the Host is closed. It is also an ErrNotReady.
	ErrClosed error = notReady("replica: the node is shutting down")
	// ErrInUse means that a replica has had entries since the removal for which it was to be dropped.
	ErrInUse = errors.New("replica: the replica may be a member again")
	// ErrExists means that the node holds, or once held, a replica of a group it was asked to create.
	ErrExists = errors.New("replica: the group already exists")
)

type notReady string

func (e notReady) Error() string      { return string(e) }
func (notReady) Is(target error) bool { return target == ErrNotReady }

// Config describes one node's replicas.
type Config struct {
	// Dir holds the Raft log and the node's identity. It is created if absent.
	Dir string
	// FS is the file system under Dir. The default is the real one.
	FS vfs.FS
	// DB is the data store, opened with its WAL disabled. The caller closes it after the Host.
	DB *pebble.DB
	// Transport reaches the other nodes. It is not used before Start, and may be nil for a lone node.
	Transport Transport
	// OnLead is called in a goroutine of its own once this node leads a group and has applied all
	// earlier entries. It may return at once, or stay until the Lead's context ends.
	OnLead func(group uint16, lead *Lead)
	// OnWrite is told of each batch that has changed or deleted a shard's keys, just after its commit.
	// It is not told of the snapshot that fills a shard after a batch has deleted them all.
	OnWrite func(group uint16, batch []byte)
	// Watcher may be nil.
	Watcher Watcher
	// OnUnreadable, if set, is told why a shard's rows could not be read for a snapshot. It must not block.
	OnUnreadable func(group uint16, err error)
	// OnOutdated is called, in a goroutine of its own, if another run of this node has taken its
	// place. The Host has then stopped talking to its peers, and should be closed.
	OnOutdated func()
	// Placed, if set, lists the live nodes on which a group is meant to be. A restarted replica whose
	// disk calls it the only voter hears those too, however long that takes.
	Placed func(group uint16) []uint64
	// MayHaveGrown, if set, keeps such a replica waiting for as long as it reports true.
	MayHaveGrown func() bool
	// SealDir, if set, is a directory in the machine's memory, for the node's seal. SealFS stands in for the real file system there.
	SealDir string
	SealFS  vfs.FS
	// Sealing, if set, reports whether every peer's program knows of seals and blank disks.
	Sealing func() bool
	// SameZone, if set, reports whether a node is in this one's zone. Snapshots come from there if they can.
	SameZone func(node uint64) bool
	// Sched, if set, makes snapshots and backups yield to live work.
	Sched *sched.Scheduler
	// Strain, if set, gives a reason of the caller's own why backfill must yield to this node, or "".
	Strain func() string
	// Borrowed, if set, says how much of the disk the data store is about to give back, as a compaction does when it ends.
	Borrowed func() uint64
	// Derived, if set, says how much the node keeps for its replicas outside the data store.
	Derived func() int64
	// Work, if set, gives the waits that the caller times, and says whether the node's cores are full. It must not block.
	Work func() (waits fitness.Waits, coresFull bool)
	// FitnessSlack is for tests on a machine of unknown speed: see [fitness.Judge].
	FitnessSlack time.Duration
	// Format1 says that a program of that format can still use the directory, and so may have done since the last Open.
	Format1 bool
	// Logger defaults to slog.Default.
	Logger *slog.Logger

	// Tick is the unit of all timeouts. The default is DefaultTick.
	Tick time.Duration
	// LogBytes caps the log kept for replicas that are behind. The default is DefaultLogBytes.
	LogBytes int64
	// SnapshotBytes caps the snapshot bytes a second that the node sends, and those it receives.
	// The default is DefaultSnapshotBytes.
	SnapshotBytes int
}

// Lane separates traffic, so that heartbeats and votes never queue behind entries. Each lane to a
// peer needs a stream, or better a connection, of its own.
type Lane uint8

// The lanes.
const (
	LaneControl Lane = iota // small and urgent
	LaneEntries             // bulk
	NumLanes
)

// Transport carries bytes between Hosts. It must authenticate peers and keep clusters apart.
type Transport interface {
	// Send passes one batch to the peer's Host.Receive, and owns the batch from then on. The Host
	// queues and coalesces, and calls Send from one goroutine for each peer and lane, so Send may
	// block for flow control; it must return when ctx ends, and should fail within seconds when the
	// peer is gone. It need not wait for delivery. Batches may be lost, but should keep their order.
	// An error that wraps ECONNREFUSED has the peer taken for dead at once.
	Send(ctx context.Context, to uint64, lane Lane, batch []byte) error
	// Stream passes request to the peer's Host.ServeStream and returns what that writes. Reads fail
	// once ctx ends, and with ServeStream's error if it returns one.
	Stream(ctx context.Context, to uint64, request []byte) (io.ReadCloser, error)
}

// Status is what a node knows about one of its replicas.
type Status struct {
	Group  uint16 `json:"group"`
	Leader uint64 `json:"leader"` // 0 when none is known
	Term   uint64 `json:"term"`
	// Leading is set while this node holds the group's Lead.
	Leading bool `json:"leading"`
	// Voters and Learners are sorted, and empty until a new replica has its first snapshot. During a
	// change, Changing is set and Voters has both the old and the new.
	Voters   []uint64 `json:"voters"`
	Learners []uint64 `json:"learners,omitempty"`
	Changing bool     `json:"changing,omitempty"`
	Commit   uint64   `json:"commit"`
	Applied  uint64   `json:"applied"`
	// Last is the end of its log.
	Last raftlog.Position `json:"last"`
	// Ready is set once View answers.
	Ready bool `json:"ready"`
	// Trusted is set once the replica has caught up since the node started, and would vote for any
	// voter that Raft allows to lead. Until then the group cannot spare another voter.
	Trusted bool `json:"trusted"`
	// Installing is set while the replica lacks its data and waits for, or receives, a snapshot.
	Installing bool `json:"installing,omitempty"`
	// Declining is set if the replica has lately passed on a lead that it could not use.
	Declining bool `json:"declining,omitempty"`
	// WaitingFor lists the nodes that a restarted replica has yet to hear from before it may vote, or whose entries it lacks while it has no leader.
	WaitingFor []uint64 `json:"waitingFor,omitempty"`
	// Blank is set while the replica lacks what the disk before its own had.
	Blank bool `json:"blank,omitempty"`
	// Forgotten is set while it waits because most voters are blank, damaged or perhaps old.
	Forgotten bool `json:"forgotten,omitempty"`
	// GivenUp is set if it has applied writes that the group has gone on without. It then takes no part.
	GivenUp bool `json:"-"`
	// Partners lists the voters with each of which this one makes a whole set of two, old or new.
	Partners []uint64 `json:"partners,omitempty"`
	// Peers has every other replica's progress, on the leader only.
	Peers []Progress `json:"peers,omitempty"`
}

// Progress is how far another replica is, as its leader sees it.
type Progress struct {
	Node     uint64 `json:"node"`
	Match    uint64 `json:"match"` // the last entry known to be on its disk
	Learner  bool   `json:"learner,omitempty"`
	Live     bool   `json:"live"`     // it and the leader have heard each other in the last second
	Whole    bool   `json:"whole"`    // live, and has the data up to some entry
	CaughtUp bool   `json:"caughtUp"` // live, taking entries, and at most about a second behind
}

// Health is the state of a node's disk and stores.
type Health struct {
	// Strain says why backfill must yield to this node, and is empty when it need not.
	Strain string `json:"strain,omitempty"`
	// DiskLow is set while backfill is stopped for lack of space.
	DiskLow bool `json:"diskLow,omitempty"`
	// DiskFull is set while the node takes no more entries, for lack of space.
	DiskFull  bool   `json:"diskFull,omitempty"`
	FreeBytes uint64 `json:"freeBytes"`
	LogBytes  int64  `json:"logBytes"`
	// Unsealed says why the node keeps no seal, so that its next start must hear every voter.
	Unsealed string `json:"unsealed,omitempty"`
	// Counters since Open.
	SnapshotBytesIn  int64 `json:"snapshotBytesIn"`
	SnapshotBytesOut int64 `json:"snapshotBytesOut"`
	Snapshots        int64 `json:"snapshots"` // installed
	Leads            int64 `json:"leads"`     // handed out
}
