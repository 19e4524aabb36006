// Package query answers reads of the mirror and of the apps' state, for the whole cluster from any node.
// It sends each part of a read to a replica of the shard that has it, and joins the answers.
package query

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/files"
	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/scrub"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/identitycache"
	"github.com/larkfeed/atmirror/internal/store/layers"
)

// ErrInvalid reports an argument that could never be right.
var ErrInvalid = errors.New("invalid")

// Config is what reads need of their node.
type Config struct {
	Views   *Views
	Moments *layers.Moments
	// Apps are the versions that this program has.
	Apps []AppRef
	// Labelers are those whose labels reads give.
	Labelers []string
	// Sched makes costly reads yield to the stream.
	Sched *sched.Scheduler
	// Positions are those of the apps' logs.
	Positions Positions
	// Identities returns a shard's identities in memory.
	Identities func(shard int) *identitycache.Cache
	// Listing reports whether a first listing, which may name more repos, is under way.
	Listing func(context.Context) (bool, error)
	// Date decides what expiring counters still count.
	Date func() time.Time
}

type none = struct{}

// Service is one node's part in reads.
type Service struct {
	cfg     Config
	cluster *cluster.Cluster
	scrub   *scrub.Service
	views   *Views
	calls   calls
	gate    *gate
	turns   *turns
	passes  atomic.Uint64

	sumBatches sumBatches
	rankings   *rankings
	leases     *leases
	versions   sync.Map // app name -> chosenVersion
}

// calls are the reads that nodes make of each other's shards.
type calls struct {
	mirrorReads
	appReads
	batchReads
	troubleReads
	labelReads
	repo       *rpc.Method[string, RepoInfo]
	identities *rpc.Method[[]string, []Identity]
	progress   *rpc.Method[[]string, shardProgress]
	brief      *rpc.Method[none, shardProgress]
	orders     *rpc.Method[ordersRequest, []orders.Order]
	exclusions *rpc.Method[exclusionsRequest, []store.Excluded]
}

// New must be called before the cluster starts.
func New(cfg Config) *Service {
	q := &Service{cfg: cfg, cluster: cfg.Views.cluster, scrub: cfg.Views.scrub, views: cfg.Views, turns: newTurns()}
	q.cluster.Calls().KeepErrors(ErrUnknownRepo, ErrInactive, ErrNotLoaded, ErrPartial, ErrIncomplete, ErrNotKept, ErrNotFetched, ErrLoading, ErrLogGone, memory.ErrBusy, memory.ErrTooLarge, store.ErrCorrupt)
	reach := OnReplica(q.views, "reach", func(store.View, none) (none, error) { return none{}, nil })
	q.gate = &gate{led: q.cluster.Led, places: int64(files.Clients / 4), reach: func(ctx context.Context, s int) error {
		_, err := reach.Call(ctx, s, none{})
		return err
	}}
	q.gate.unheard.tell = rpc.RegisterNode(q.cluster.Calls(), "relays.unheard", q.gate.unheard.note)
	q.gate.unheard.stored = q.holdsUnheard
	q.calls = calls{
		mirrorReads:  q.registerMirrorReads(),
		appReads:     q.registerAppReads(),
		batchReads:   q.registerBatchReads(),
		labelReads:   q.registerLabelReads(),
		troubleReads: q.registerTroubleReads(),
		repo:         OnReplica(q.views, "repo.info", readRepo),
		identities:   rpc.RegisterJoint(q.cluster.Calls(), "repo.identities", q.readIdentities),
		progress:     OnReplica(q.views, "progress", readProgress),
		brief:        rpc.RegisterJoint(q.cluster.Calls(), "progress.brief", q.readBriefs),
		orders:       OnReplica(q.views, "orders.rows", readOrders),
		exclusions:   OnReplica(q.views, "exclusions", readExclusions),
	}
	q.rankings, q.leases = q.registerRankings(), q.registerLeases()
	return q
}
