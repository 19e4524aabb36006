package hosts

import (
	"context"
	"slices"
	"sync"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// suspicions are this node's orders to sweep every host, on their way to the owners.
// Each owner is told by itself, so that a shard with no leader delays only the hosts that it owns.
type suspicions struct {
	raised syncx.Signal

	mu    sync.Mutex
	count int           // of orders
	noted []int         // by shard: how many of them its owner has noted
	done  chan struct{} // closed when all owners have noted all; nil once they have
}

// Suspect orders a listing at full speed of every host, and does not block. The channel is closed
// once every owner has durably noted that. All shards notice the same loss, so orders merge.
func (s *Service) Suspect() <-chan struct{} {
	u := &s.suspicions
	u.mu.Lock()
	defer u.mu.Unlock()
	u.count++
	if u.done == nil {
		u.done = make(chan struct{})
	}
	u.raised.Raise()
	return u.done
}

func (s *Service) deliverSuspicions(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	var owners []syncx.Signal
	for s.suspicions.raised.Wait(ctx) {
		if owners == nil { // The number of shards is not known before.
			s.suspicions.noted = make([]int, s.cluster.Shards())
			for shard := range s.suspicions.noted {
				due := syncx.NewSignal()
				owners = append(owners, due)
				wg.Go(func() { s.tellOwner(ctx, shard, due) })
			}
		}
		for _, due := range owners {
			due.Raise()
		}
	}
}

func (s *Service) tellOwner(ctx context.Context, shard int, due syncx.Signal) {
	u := &s.suspicions
	given := func() int {
		u.mu.Lock()
		defer u.mu.Unlock()
		return u.count
	}
	for due.Wait(ctx) {
		count := given()
		if err := s.orderSweep(ctx, shard, given); err != nil {
			if syncx.Sleep(ctx, firstRetry) {
				s.log.Warn("cannot order a sweep; trying again", "shard", shard, "err", err)
				due.Raise()
			}
			continue
		}
		u.mu.Lock()
		u.noted[shard] = count
		if u.done != nil && slices.Min(u.noted) == u.count {
			close(u.done)
			u.done = nil
		}
		u.mu.Unlock()
	}
}

// Relist has those of this node's hosts listed again whose listings left a shard out.
// A host that has changed owners since needs no order, as each new owner lists it.
func (s *Service) Relist() { s.sweeps.Relist() }
