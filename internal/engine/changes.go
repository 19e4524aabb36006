package engine

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/stages"
	"github.com/larkfeed/atmirror/internal/store"
)

const (
	// The log rides out a weekend by default. At 3,000 commits a second that is about 300 GB.
	defaultLogAge   = 72 * time.Hour
	defaultLogBytes = 400e9
	logDiskShare    = 10
	leastLogAge     = 10 * time.Minute
	eraseGrace      = 30 * time.Second
	erasureWait     = 24 * time.Hour
	notePatience    = 10 * time.Second
)

func (c *Config) logLimits() shard.LogLimits {
	l, bytes := c.LogLimits, uint64(defaultLogBytes)
	// The directory may not exist yet.
	for dir := filepath.Clean(c.Dir); l.Bytes == 0; dir = filepath.Dir(dir) {
		if usage, err := cmp.Or(c.FS, vfs.Default).GetDiskUsage(dir); err == nil && usage.TotalBytes > 0 {
			l.Bytes = min(bytes, usage.TotalBytes/logDiskShare)
		} else if dir == filepath.Dir(dir) {
			l.Bytes = bytes
		}
	}
	l.Age, l.Least, l.Grace = cmp.Or(l.Age, defaultLogAge), cmp.Or(l.Least, leastLogAge), cmp.Or(l.Grace, eraseGrace)
	l.ErasureWait = cmp.Or(l.ErasureWait, erasureWait)
	return l
}

func (n *Node) era(shard int) changelog.Era {
	r := n.cluster.Recovered(shard)
	era := changelog.Era{Cluster: changelog.ClusterMark(n.ClusterID()), Rewound: n.cluster.Rewound(), Recovered: r.At, Recoveries: r.Count}
	if from := n.RestoredFrom(); from != "" {
		era.From = changelog.ClusterMark(from)
	}
	if backup.IsDate(era.Rewound) {
		era.DatedShards, era.Ahead = n.Shards(), uint64(backup.IDsAhead(era.Rewound).Microseconds())
	}
	return era
}

// RestoredFrom returns the cluster whose backup this one began with, or "".
func (n *Node) RestoredFrom() string { return n.cluster.RestoredFrom() }

// changeCalls read the shards' change logs.
type changeCalls struct {
	readChanges *rpc.Method[changelog.Request, changelog.Page]
	tailChanges *rpc.Method[tailRequest, changelog.Tail]
	putMarks    *rpc.Method[changelog.Marking, changelog.Marked]
	noteRewound *rpc.Method[store.Consumer, none]
	tickLog     *rpc.Method[none, uint64]
	permitSlots *rpc.Method[changelog.Wish, uint64]
	newsTurns   *semaphore.Weighted
}

type tailRequest struct {
	After uint64
	Wait  time.Duration
}

func (n *Node) registerChangeCalls() changeCalls {
	n.cluster.Calls().HandleStream(tailsStream, n.serveTails)
	return changeCalls{
		newsTurns:   semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0)+1) / 2),
		readChanges: rpc.Register(n.cluster.Calls(), "changes.read", rpc.AnyReplica, n.readChanges),
		tailChanges: rpc.Register(n.cluster.Calls(), "changes.tail", rpc.AnyReplica, n.tailChanges),
		putMarks: onConsumers(n, "consumer.mark", func(u changelog.Update, cs *changelog.Consumers, m changelog.Marking) (changelog.Marked, error) {
			return cs.Mark(u, m)
		}),
		noteRewound: onConsumers(n, "consumer.rewound", func(u changelog.Update, cs *changelog.Consumers, c store.Consumer) (none, error) {
			cs.NoteRewound(u, c)
			return none{}, nil
		}),
		permitSlots: onConsumers(n, "consumer.permit", func(u changelog.Update, cs *changelog.Consumers, w changelog.Wish) (uint64, error) {
			return cs.Permit(u, w)
		}),
		tickLog: onConsumers(n, "changes.tick", func(u changelog.Update, _ *changelog.Consumers, _ none) (uint64, error) {
			return changelog.Tick(&u.Header.Changes, u.Now), nil
		}),
	}
}

// ReadChanges returns what follows a position in one shard. It does not wait for more.
func (n *Node) ReadChanges(ctx context.Context, shard int, req changelog.Request) (changelog.Page, error) {
	page, err := changelog.ReadAndMark(req,
		func(req changelog.Request) (changelog.Page, error) {
			return n.calls.readChanges.CallFirst(ctx, n.TailSource(shard), shard, req)
		},
		func(m changelog.Marking) (changelog.Marked, error) { return n.calls.putMarks.Call(ctx, shard, m) })
	if errors.Is(err, changelog.ErrRewound) {
		// The refusal does not wait long for a shard that cannot store it.
		ctx, cancel := context.WithTimeout(ctx, notePatience)
		defer cancel()
		_, _ = n.calls.noteRewound.Call(ctx, shard, req.Consumer)
	}
	return page, err
}

var errReplicaBehind = errors.New("this replica has yet to reach the position")

// readChanges needs no barrier unless the replica is behind the reader: what it has applied is committed.
func (n *Node) readChanges(ctx context.Context, s int, req changelog.Request) (page changelog.Page, err error) {
	if req.Consumer.ID == 0 {
		return n.readNews(ctx, s, req)
	}
	current := false
	read := func(v store.View) error {
		h, err := v.LogHeader()
		if err != nil {
			return err
		} else if !current && h.Changes.Head < max(req.Seen, req.From.Log) {
			return errReplicaBehind
		}
		page, err = n.readPage(v, h.Changes, req)
		return err
	}
	err = n.scrub.Committed(s, read)
	if errors.Is(err, errReplicaBehind) || errors.Is(err, changelog.ErrForked) { // It may lack the reader's timeline.
		current = true
		err = n.views.Current(ctx, s, read)
	}
	return page, err
}

// readNews is for a reader without a consumer, who may be anyone. It must meet every hiding that has been answered.
// Only a few pages are made at once, which bounds the cores that they take, and the memory for undoing later changes.
func (n *Node) readNews(ctx context.Context, s int, req changelog.Request) (page changelog.Page, err error) {
	err = n.views.Current(ctx, s, func(v store.View) error {
		if err := n.calls.newsTurns.Acquire(ctx, 1); err != nil {
			return err
		}
		defer n.calls.newsTurns.Release(1)
		h, err := v.LogHeader()
		if err == nil {
			page, err = n.readPage(v, h.Changes, req)
		}
		return err
	})
	return page, err
}

func (n *Node) readPage(v store.View, log store.ChangeLog, req changelog.Request) (page changelog.Page, err error) {
	n.env.Pool.Start(sched.Delivery, time.Time{}, func() { page, err = changelog.Read(v, log, req) })()
	return page, err
}

// TailChanges returns the rows of a shard's log after a position, waiting a while if there are none.
func (n *Node) TailChanges(ctx context.Context, shard int, after uint64, wait time.Duration) (changelog.Tail, error) {
	return n.calls.tailChanges.Call(ctx, shard, tailRequest{after, wait})
}

func (n *Node) tailChanges(ctx context.Context, s int, r tailRequest) (tail changelog.Tail, err error) {
	if step := r.Wait / 2; step > 0 { // Idle shards' waits end together, and so share their read barriers.
		r.Wait -= time.Duration(time.Now().UnixNano()) % step
	}
	recent := func() (found, known bool) {
		tail, known = changelog.RecentTail(n.recent.of(s), r.After)
		return tail.Log.Head != r.After, known
	}
	err = n.views.Await(ctx, s, r.Wait, recent, func(v store.View) (found bool, err error) {
		tail, err = changelog.ReadTail(v, r.After)
		return tail.Log.Head != r.After, err
	})
	return tail, err
}

// AdvanceLog moves the head of a shard's log to its leader's clock, unless the head has passed a time
// already. Readers then know that an idle shard will have no earlier entry.
func (n *Node) AdvanceLog(ctx context.Context, shard int, past time.Time) error {
	tail, err := n.TailChanges(ctx, shard, 0, 0)
	if err == nil && tail.Log.Head < changelog.PositionAt(past) {
		_, err = n.calls.tickLog.Call(ctx, shard, none{})
	}
	return err
}

// Stages times the commits that this node leads, or delivers.
func (n *Node) Stages() *stages.Times { return &n.env.Stats.Stages }

// ShardOf returns the shard that a repo belongs to.
func (n *Node) ShardOf(did string) int { return n.cluster.ShardOf(did) }

// ClusterID identifies the cluster. A restored one has a new ID.
func (n *Node) ClusterID() string { return n.cluster.ID() }
