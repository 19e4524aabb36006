package engine

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/gorilla/websocket"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/labels"
	"github.com/larkfeed/atmirror/internal/machine"
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// A node tells all nodes its labelers each wantEvery, and they are followed until nobody has for wantedFor.
// So the nodes' lists can differ, as they do during a rolling restart.
const wantEvery, wantedFor = 5 * time.Second, time.Minute

// labelling follows the labelers' streams, whenever this node leads the first shard that has a leader.
type labelling struct {
	n     *Node
	want  *rpc.NodeMethod[[]string, none]
	place *rpc.Method[string, labels.Place]
	batch *rpc.Method[labels.Batch, bool]

	mu     sync.Mutex
	wanted map[string]*time.Timer // which ends the following
}

// wireLabels returns the work of a node that has labelers.
func (n *Node) wireLabels() (announce func()) {
	ls, calls := &labelling{n: n, wanted: map[string]*time.Timer{}}, n.cluster.Calls()
	ls.want = rpc.RegisterNode(calls, "labels.want", ls.noteWanted)
	ls.place = askLeader(n, "labels.place", func(_ context.Context, l *shard.Leader, did string) (labels.Place, error) { return l.LabelPlace(did) })
	ls.batch = askLeader(n, "labels.batch", func(_ context.Context, l *shard.Leader, b labels.Batch) (bool, error) { return l.TakeLabels(b) })
	return func() {
		for more := len(n.cfg.Labelers) > 0; more; more = syncx.Sleep(n.ctx, wantEvery) {
			ctx, cancel := context.WithTimeout(n.ctx, wantEvery)
			ls.want.CallNodes(ctx, n.cfg.Labelers)
			cancel()
		}
	}
}

func (ls *labelling) noteWanted(_ context.Context, labelers []string) (none, error) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for _, did := range labelers {
		if timer := ls.wanted[did]; timer != nil && timer.Stop() {
			timer.Reset(wantedFor)
			continue
		}
		ctx, cancel := context.WithCancel(ls.n.ctx)
		ls.wanted[did] = time.AfterFunc(wantedFor, cancel)
		ls.n.wg.Go(func() { ls.follow(ctx, did) })
	}
	return none{}, nil
}

func (ls *labelling) follow(ctx context.Context, did string) {
	follower, retries := ls.follower(did), backoff.NewExponentialBackOff()
	retries.MaxInterval = 20 * time.Second
	for wait := time.Duration(0); syncx.Sleep(ctx, wait); {
		l := ls.n.firstLeader()
		if wait = time.Second; l == nil {
			continue
		}
		leading, cancel := syncx.Within(ctx, l.Context())
		began := time.Now()
		if err := follower.Follow(leading); leading.Err() == nil {
			if time.Since(began) > retries.MaxInterval {
				retries.Reset()
			}
			wait = retries.NextBackOff()
			ls.n.cfg.Logger.Warn("following a labeler failed; trying again", "labeler", did, "err", err)
		}
		cancel()
	}
}

func (ls *labelling) follower(did string) *labels.Follower {
	n := ls.n
	return &labels.Follower{
		Labeler: did, Logger: n.cfg.Logger, Date: n.env.Wall.Agreed, Resolve: n.resolver.Labeler, Shards: n.Shards(), ShardOf: n.cluster.ShardOf,
		FormerKeys: n.resolver.FormerLabelKeys, Version: n.cluster.ActiveVersion, LostAt: n.LostAt,
		Get: func(ctx context.Context, url string) (*http.Response, error) {
			return n.hosts.Get(ctx, url, hosts.Busy)
		},
		Dial: func(ctx context.Context, url string) (*websocket.Conn, error) {
			conn, _, err := n.hosts.OpenStream(ctx, machine.WebSocket{Dialer: websocket.Dialer{HandshakeTimeout: 20 * time.Second}}, url) //nolint:bodyclose // It comes closed.
			return conn, err
		},
		Yield: n.slowLabels,
		Places: func(ctx context.Context, labeler string) (map[int]labels.Place, error) {
			places, _, err := gather(ctx, n, ls.place, forAll(n, labeler))
			return places, err
		},
		Send: func(ctx context.Context, batches map[int]labels.Batch) (map[int]bool, error) {
			followed, _, err := gather(ctx, n, ls.batch, batches)
			return followed, err
		},
	}
}

// slowLabels follows a full batch. It never stops the reader, since labels come in order and the next may be live, or a retraction.
func (n *Node) slowLabels(ctx context.Context) error {
	held, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	_ = n.yieldAs(held, sched.Load) // It fails only with its context.
	return ctx.Err()
}
