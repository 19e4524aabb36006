package query

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/layers"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// Best reads entries, and then their counters. A commit between the two would be seen by half, so the node
// that found a group's entries keeps their moment until it has been asked for the counters.

const (
	// A lease ends once it has been unused for leaseLasts, in case its caller has gone.
	leaseLasts = 5 * time.Second
	mostLeases = 4096
	// Counters are summed in leastParts, so that their waits for the disk overlap, of leastNames up to mostNames.
	leastParts, leastNames, mostNames = 8, 64, 8 << 10
)

var errLeaseGone = errors.New("the replica that found the entries no longer has their moment")

// leaseID names a lease in the cluster.
type leaseID struct {
	Node   rpc.NodeID
	Number uint64
}

// leases are those that this node has given, to any node.
type leases struct {
	q    *Service
	sums *rpc.NodeMethod[leasedSums, []int64]

	ctx  context.Context
	stop context.CancelFunc
	busy syncx.Gate // each lease is inside, since the store must not close under its moment

	mu   sync.Mutex
	idle map[uint64]*lease
}

type lease struct {
	*group
	moment *layers.Moment
	expiry *time.Timer
}

// leasedSums asks for a group's shares of some counters, whose names ascend.
type leasedSums struct {
	Lease uint64
	Names layers.Packed
	// More keeps the lease.
	More bool
	// Client is set if a client waits for the answer.
	Client bool
}

func newLeases(q *Service) *leases {
	all := &leases{q: q, idle: map[uint64]*lease{}}
	all.ctx, all.stop = context.WithCancel(context.Background())
	return all
}

func (q *Service) registerLeases() *leases {
	all := newLeases(q)
	all.sums = rpc.RegisterNode(q.cluster.Calls(), "app.leasedsums", all.readSums)
	return all
}

// give keeps the moment that a group is being read at.
func (all *leases) give(g *group) (leaseID, error) {
	all.mu.Lock()
	full := len(all.idle) >= mostLeases
	all.mu.Unlock()
	if full {
		return leaseID{}, memory.ErrBusy
	} else if !all.busy.Enter() {
		return leaseID{}, rpc.ErrRetry
	}
	id := leaseID{all.q.cluster.Node(), rand.Uint64()} //nolint:gosec // It need only differ.
	all.put(id.Number, &lease{group: g, moment: layers.Retain(g.views[0])}, true)
	return id, nil
}

// put ends a use. The lease goes on if keep is set and the node is not stopping.
func (all *leases) put(number uint64, l *lease, keep bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if keep && all.ctx.Err() == nil {
		all.idle[number], l.expiry = l, time.AfterFunc(leaseLasts, func() { all.end(number) })
		return
	}
	l.moment.Release()
	all.busy.Leave()
}

// take begins a use. It returns nil if the lease has ended.
func (all *leases) take(number uint64) *lease {
	all.mu.Lock()
	defer all.mu.Unlock()
	l := all.idle[number]
	if delete(all.idle, number); l != nil {
		l.expiry.Stop()
	}
	return l
}

func (all *leases) end(number uint64) {
	if l := all.take(number); l != nil {
		all.put(number, l, false)
	}
}

func (all *leases) close() {
	all.stop()
	all.mu.Lock()
	for _, l := range all.idle {
		l.expiry.Reset(0)
	}
	all.mu.Unlock()
	all.busy.Close()
}

// giveBack ends some leases without waiting for their nodes.
func (all *leases) giveBack(ids []leaseID) {
	for _, id := range ids {
		if id.Node == all.q.cluster.Node() {
			all.end(id.Number)
			continue
		}
		all.busy.Go(func() {
			ctx, cancel := context.WithTimeout(all.ctx, leaseLasts)
			defer cancel()
			all.ask(ctx, id, leasedSums{})
		})
	}
}

func (all *leases) ask(ctx context.Context, id leaseID, r leasedSums) rpc.Result[[]int64] {
	r.Lease, r.Client = id.Number, memory.ClaimOf(ctx) != nil
	return all.sums.CallEach(ctx, []rpc.NodeID{id.Node}, func(rpc.NodeID) leasedSums { return r })[0]
}

func (all *leases) readSums(ctx context.Context, r leasedSums) (_ []int64, err error) {
	l := all.take(r.Lease)
	if l == nil {
		return nil, errLeaseGone
	}
	defer func() { all.put(r.Lease, l, r.More && err == nil) }()
	ctx, cancel := syncx.Within(ctx, all.ctx)
	defer cancel()
	count := len(r.Names.Ends)
	if r.Client && memory.ClaimOf(ctx) == nil { // The client is another node's.
		claim := memory.Clients.Open()
		defer claim.Close()
		if err := claim.Take(ctx, int64(2*len(r.Names.Bytes)+24*count)); err != nil {
			return nil, err
		}
	}
	sums, partNames := make([]int64, count), min(max(count/leastParts+1, leastNames), mostNames)
	return sums, all.q.inTurns(ctx, (count+partNames-1)/partNames, func(ctx context.Context, part int) error {
		from, rows, effort := part*partNames, layers.Read(l.views, l.app), unbounded(ctx)
		names := make([][]byte, min(partNames, count-from))
		for i := range names {
			names[i] = r.Names.At(from + i)
		}
		rows.SortedSums(names, sums[from:][:len(names)], effort)
		err := cmp.Or(rows.Close(), effort.Err)
		if culprit, its := layers.FailedShard(err); its {
			return all.q.scrub.At(l.moment, int(culprit), func(store.View) error { return err })
		}
		return err
	})
}
