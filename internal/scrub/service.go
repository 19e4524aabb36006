// Package scrub keeps a node's own replicas sound. It checks them in the background (scrub.go,
// checksums.go, approws.go), notices the damage that reads meet (reads.go), and has it repaired (damage.go).
package scrub

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/layers"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// Config is what the scrub needs of its node.
type Config struct {
	Cluster *cluster.Cluster
	DB      *pebble.DB
	FS      vfs.FS // under DB
	Cache   *pebbledb.Cache
	Eraser  *pebbledb.Eraser
	Reports *Reports
	Logger  *slog.Logger
	Every   time.Duration // DefaultEvery if zero

	// Index, if set, is read like the store.
	Index *layers.Index

	// Date is the one that the servers agree on.
	Date func() time.Time
	// Yield waits while live work or the disk is under strain.
	Yield func() error
	// MarkDamaged has a shard's leader repair a repo from its host.
	MarkDamaged func(ctx context.Context, shard int, m Mark) error
	// Fold is offered each sound repo that has FoldRows rows or more on top of its copy.
	Fold     func(shard int, did string)
	FoldRows int64
}

// Mark names a copy of a repo that no replica has whole.
type Mark struct {
	DID, Why string
	Copy     uint64
}

type none = struct{}

// Service is one node's scrub.
type Service struct {
	cfg       Config
	ctx       context.Context
	wg        sync.WaitGroup
	borrowing atomic.Pointer[suspect] // the repo that a sound leader is being asked to write anew
	examined  *rpc.NodeMethod[suspect, finding]
	readWhole *rpc.NodeMethod[int, bool]
	digests   *rpc.NodeMethod[digestsRequest, []int]
	rows      *rpc.NodeMethod[rowsRequest, rowsRun]

	turn     chan none             // is held by ReadWhole
	readings sync.Map              // shard -> reading
	hurry    sync.Map              // shard -> none: begin a new check of the roots
	hurrying map[int]bool          // the running check was begun that way; belongs to checkRoots
	rebuilt  map[int]rebuild       // belongs to treatReports
	awaiting map[suspect]time.Time // likewise: since when a peer's word is awaited

	badFile syncx.Signal // wakes healMembership
	probing atomic.Bool  // while probeFiles has shards to read

	records, rebuilds, marked, mended atomic.Int64
}

// New must be called before the cluster starts. The service lasts as long as ctx.
func New(ctx context.Context, cfg Config) *Service {
	sv := &Service{cfg: cfg, ctx: ctx, turn: make(chan none, 1), badFile: syncx.NewSignal(), hurrying: map[int]bool{}, rebuilt: map[int]rebuild{}, awaiting: map[suspect]time.Time{}}
	sv.examined = rpc.RegisterNode(cfg.Cluster.Calls(), "damage.examine", sv.examine)
	sv.readWhole = rpc.RegisterNode(cfg.Cluster.Calls(), "damage.read", sv.readsWhole)
	sv.digests = rpc.RegisterNode(cfg.Cluster.Calls(), "damage.digests", sv.checkDigests)
	sv.rows = rpc.RegisterNode(cfg.Cluster.Calls(), "damage.rows", sv.readRows)
	return sv
}

// Run makes the passes and deals with reports, until the service's context ends.
func (sv *Service) Run() {
	sv.wg.Go(func() { sv.scrub((*scrubPass).checkRoots) })
	sv.wg.Go(func() { sv.scrub((*scrubPass).checkSums) })
	sv.wg.Go(func() { sv.scrub((*scrubPass).compareRows) })
	sv.wg.Go(sv.checkIndex)
	sv.wg.Go(sv.treatReports)
	sv.wg.Go(sv.probeFiles)
	sv.wg.Go(sv.withdrawReports)
	sv.wg.Go(sv.healMembership)
	sv.wg.Wait()
}

// local reads a shard as this node's disk has it, however far behind that is.
func (sv *Service) local(s int) store.View {
	return store.View{Shard: store.Shard(s), Reader: sv.cfg.DB}
}
