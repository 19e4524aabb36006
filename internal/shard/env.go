// Package shard runs the repos of a shard on its leader.
//
// A frame from the stream (stream.go), a row of a listing (listing.go), a timer
// (timers.go) and each step of a fetch (package resync) all become messages to the
// repo's queue (queue.go), which runs on the node's pool.
// There the actor judges them, the apps run on what it
// accepts (package change), and the new state and the apps' rows are appended
// together to the shard's open log entry (package entry).
//
// Nothing waits for that entry to commit. What commits is always a prefix of
// what was appended, so a repo's next event can be judged on top of its last,
// and a cursor can be appended as soon as the events before it are. If the lead
// is lost, all of this is thrown away, and the next leader starts from the store.
//
// A change too large for one entry (bulk.go) is prepared beside the queue while
// the repo is frozen, written ahead where no reader looks, and published by the
// queue in one small write. Such work is admitted by package sched, so
// that it yields to the stream.
package shard

import (
	"context"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/clock"
	"github.com/larkfeed/atmirror/internal/collections"
	"github.com/larkfeed/atmirror/internal/diskspace"
	"github.com/larkfeed/atmirror/internal/firehose"
	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/hoststream"
	"github.com/larkfeed/atmirror/internal/identity"
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/shard/discovery"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/shard/resync"
	"github.com/larkfeed/atmirror/internal/shard/retention"
	"github.com/larkfeed/atmirror/internal/staleness"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// Env is what all the shards of a node share.
type Env struct {
	// AskingDate is set from the node's start until it has first asked the servers for the date.
	AskingDate atomic.Bool

	DB      *pebble.DB
	TempFS  vfs.FS // holds TempDir; a write to it fails if the disk is full
	TempDir string
	Disk    diskspace.Disk
	Shards  int
	Logger  *slog.Logger
	// OtherDisks, if set, asks a shard's other replicas for their free space.
	OtherDisks func(ctx context.Context, shard int) []diskspace.Other
	// ActiveVersion is the cluster's. Rows are written in [entry.Log.Version].
	ActiveVersion func() int

	Sources  []Source
	Hosts    Hosts
	Resolver Resolver
	// WantExport is raised while a shard waits for the directory's export to vouch for its keys.
	WantExport syncx.Signal
	// Seed is the host name of the mirror that first fetches go to, or "".
	Seed string

	Apps   []app.Config
	Limits LogLimits
	// Era identifies the cluster. FinishDrop, which must not block, drops a consumer in all shards.
	Era        func(shard int) changelog.Era
	FinishDrop func(name string, ordered uint64)

	// Chosen limits the mirror to repos that the operator added.
	Chosen bool
	// Signal, if set, is a collection whose repos are chosen too.
	Signal string
	// WholeNetwork lifts that limit from a shard that has had it.
	WholeNetwork bool
	// Collections are those of a new shard.
	Collections collections.Filter

	// OnDamage is told of a repo whose copy seems to be wrong. It must not block.
	OnDamage func(shard int, did string, err error)

	Pool    sched.Pool
	Sched   *sched.Scheduler
	Stats   Stats
	Wall    clock.Wall
	Spacing entry.Spacing

	Sightings hoststream.Sightings
	// Cover says whether hosts' own streams make up for late relays.
	Cover staleness.Cover

	lookups   lookupBudget
	waiters   resync.Waiters
	replaced  replacedBudget
	listed    discovery.Listings
	committed committedHosts
	seenHosts sync.Map // host -> *seenHost
	lateness  sync.Map // a source's origin -> *lateness
}

// LogLimits bound the change log.
type LogLimits = retention.Limits

// Hosts makes the requests to hosts and relays. See hosts.Service.
type Hosts interface {
	resync.Relays
	discovery.Hosts
	Lead(ctx context.Context, id int, shard hosts.Shard) error
	Notify(shard int, host string, class hosts.Class)
	Banned(host string) bool
	Export(ctx context.Context, host, did string, since atp.Rev) (io.ReadCloser, error)
	Suspect() <-chan struct{}
}

// Resolver looks DIDs up. See identity.Resolver.
type Resolver interface {
	Resolve(ctx context.Context, did string, urgent bool) (identity.Doc, error)
	Operations(ctx context.Context, did string, urgent bool) ([]identity.Operation, error)
	Exports(ctx context.Context, did string, state identity.Doc, made time.Time) (bool, error)
}

// Source is one stream of events.
type Source struct {
	// Origin is its host name, under which cursors are stored.
	Origin    string
	IsHost    bool // by the operator's word
	Subscribe func(shard int, after atp.Seq, mark firehose.Mark) Tail
	Seek      func(context.Context, time.Time) (firehose.Found, error)
}

// Tail is one shard's events from a source. See firehose.Tail.
type Tail interface {
	Next(context.Context) (firehose.Batch, error)
	Behind() bool
	Current() bool
	Works() bool
	Close()
}
