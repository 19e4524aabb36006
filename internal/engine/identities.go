package engine

import (
	"runtime"
	"slices"
	"sync"

	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/store/identitycache"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const usualIdentityCacheBytes = 4 << 30 // 51 million identities. It takes only what they need.

func (n *Node) identitiesOf(s int) *identitycache.Cache {
	return syncx.LoadOrNew[identitycache.Cache](&n.identities, s)
}

// loadIdentities starts to read the identities into memory. The node's start does not wait for that.
// A replica passes lookups to its leader until it has read them, so the cluster answers once each node has read the shards that it leads.
// The favoured shards have a head start, while the node opens its log and most cores are idle.
func (n *Node) loadIdentities(shards int, favoured []int) {
	q := &identityQueue{favoured: favoured, leads: func(s int) bool { _, ok := n.leaders.Load(s); return ok }}
	for s := range shards {
		n.identitiesOf(s).SetSize(n.cfg.IdentityCacheBytes / int64(shards))
		n.identitiesOf(s).ExpectLoad()
		q.add(s)
	}
	for range min(shards, max(1, runtime.GOMAXPROCS(0)*3/4)) { // The elections need a core too.
		n.wg.Go(func() {
			for s, ok := q.next(); ok && n.ctx.Err() == nil; s, ok = q.next() {
				if err := n.loadIdentitiesOf(s, q); err != nil {
					n.cfg.Logger.Warn("could not read the repos' identities ahead", "shard", s, "err", err)
				} else if n.identitiesOf(s).Loading() {
					q.add(s)
				}
			}
		})
	}
}

// loadIdentitiesOf reads an urgent shard at once. Any other gets idle time, and is put aside for one that is urgent.
func (n *Node) loadIdentitiesOf(s int, q *identityQueue) error {
	ctx := n.env.Sched.For(n.ctx, sched.Load)
	defer sched.Done(ctx)
	return n.identitiesOf(s).Load(n.local(s), func() (stopped bool) {
		if q.urgent(s) {
			return ctx.Err() != nil
		}
		return q.holdsUrgent() || sched.Step(ctx) != nil
	})
}

// identityQueue has the shards whose identities nobody is reading yet.
type identityQueue struct {
	favoured []int
	leads    func(shard int) bool

	mu     sync.Mutex
	shards []int
}

func (q *identityQueue) urgent(s int) bool { return q.leads(s) || slices.Contains(q.favoured, s) }

func (q *identityQueue) holdsUrgent() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return slices.ContainsFunc(q.shards, q.urgent)
}

func (q *identityQueue) add(s int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.shards = append(q.shards, s)
}

// next takes a shard that the node leads, or else one that it is likely to, or else any.
func (q *identityQueue) next() (s int, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.shards) == 0 {
		return 0, false
	}
	i := slices.IndexFunc(q.shards, q.leads)
	if i < 0 {
		i = max(0, slices.IndexFunc(q.shards, q.urgent))
	}
	s = q.shards[i]
	q.shards = slices.Delete(q.shards, i, i+1)
	return s, true
}
