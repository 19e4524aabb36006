package hosts

import (
	"cmp"
	"context"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/fxamacker/cbor/v2"

	"github.com/larkfeed/atmirror/internal/hosts/limiter"
	"github.com/larkfeed/atmirror/internal/hosts/limiter/claim"
	"github.com/larkfeed/atmirror/internal/hosts/limiter/permit"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// The node that grants the permits of a shard with no leader also lists its hosts.

// deputies is how a node reaches those.
type deputies struct {
	add func(node uint64) func(context.Context, map[int][]finding) (struct{}, error)
	// force reports whether the node lists the shard's hosts.
	force func(node uint64) func(ctx context.Context, shard int) (bool, error)
}

// HasDeputy reports whether some node grants the permits of a shard that has no leader.
func (s *Service) HasDeputy(shard int) bool { return s.limiter.Deputy(shard) != 0 }

func (s *Service) restoreBudgets(shard int, desk *permit.Desk) (owned bool, _ error) {
	err := s.cfg.LocalRows(shard, func(key string, value []byte) {
		var saved permit.Saved
		if host, ok := strings.CutPrefix(key, budgetRow); ok && cbor.Unmarshal(value, &saved) == nil {
			desk.Restore(host, saved)
		}
		owned = owned || key == epochRow
	})
	return owned, err
}

// seat keeps a node from listing a shard's hosts as its deputy and as its leader at once.
type seat struct {
	leads  atomic.Int32    // calls of Lead that are under way
	taken  syncx.LongMutex // by the deputy
	deputy atomic.Pointer[owner]
}

func (s *Service) seatOf(shard int) *seat { return syncx.LoadOrNew[seat](&s.seats, shard) }

// ownerOrDeputy returns what this node knows of a shard's hosts, if it lists them.
func (s *Service) ownerOrDeputy(shard int) *owner {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return cmp.Or(s.owners[shard], s.seatOf(shard).deputy.Load())
}

// relieveDeputy ends this node's listings as a shard's deputy, until done is called.
func (s *Service) relieveDeputy(shard int) (done func()) {
	seat := s.seatOf(shard)
	seat.leads.Add(1)
	seat.taken.Lock()
	defer seat.taken.Unlock()
	return func() { seat.leads.Add(-1) }
}

// listAsDeputy lists a shard's hosts whenever the claim holds.
func (s *Service) listAsDeputy(ctx context.Context, shard int, desk *permit.Desk, c *claim.Claim) {
	every(ctx, limiter.DeputyInterval, func() { s.listWhileInOffice(ctx, shard, desk, c) })
}

func (s *Service) listWhileInOffice(ctx context.Context, shard int, desk *permit.Desk, c *claim.Claim) {
	seat := s.seatOf(shard)
	seat.taken.Lock()
	defer seat.taken.Unlock()
	inOffice := func() bool { return seat.leads.Load() == 0 && c.Life() > 0 }
	if !inOffice() {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	o, listings := s.newOwner(ctx, stoppedShard{s, shard}, desk), newSavedListings()
	defer o.forgetAll()
	defer cancel()
	if o.shard.Rows(func(key string, value []byte) { _ = listings.read(o, key, value) }) != nil { // An unreadable row is learnt again.
		return
	}
	o.takeOver(listings)
	seat.deputy.Store(o)
	defer seat.deputy.Store(nil)
	if s.cfg.AsDeputy != nil {
		s.background.Go(func() { s.cfg.AsDeputy(ctx, shard) })
	}
	for syncx.Sleep(ctx, limiter.DeputyInterval) && inOffice() {
		_ = o.save(ctx) // It only discards what has changed.
	}
}

// stoppedShard is this node's replica of a shard that has no leader.
type stoppedShard struct {
	s  *Service
	id int
}

func (stoppedShard) Confirm(context.Context) error                 { return limiter.ErrNoClaim }
func (stoppedShard) Save(context.Context, map[string][]byte) error { return nil }
func (r stoppedShard) Rows(fn func(string, []byte)) error          { return r.s.cfg.LocalRows(r.id, fn) }

// tellDeputies passes on the hosts of the shards that have one. Their owners must still be told.
func (s *Service) tellDeputies(ctx context.Context, byShard map[int][]finding) {
	var wg sync.WaitGroup
	for shard, found := range byShard {
		if deputy := s.limiter.Deputy(shard); deputy != 0 {
			wg.Go(func() { _, _ = s.deputies.add(deputy)(ctx, map[int][]finding{shard: found}) })
		}
	}
	wg.Wait()
}

func (s *Service) addAsDeputy(ctx context.Context, byShard map[int][]finding) (struct{}, error) {
	for shard, found := range byShard {
		if o := s.seatOf(shard).deputy.Load(); o != nil {
			_, _ = o.add(ctx, found) // They come again until the owner has them.
		}
	}
	return struct{}{}, nil
}

// orderSweep returns once a shard's owner has noted an order to list its hosts. Until then each deputy carries it out, and again whenever given rises.
func (s *Service) orderSweep(ctx context.Context, shard int, given func() int) error {
	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	wg.Go(func() {
		for told, toldOf := uint64(0), 0; syncx.Sleep(ctx, limiter.DeputyInterval); {
			deputy, count := s.limiter.Deputy(shard), given()
			if deputy == 0 {
				told = 0
			} else if deputy == told && count == toldOf {
				continue
			} else if lists, _ := s.deputies.force(deputy)(ctx, shard); lists { // Otherwise it is told again.
				told, toldOf = deputy, count
			}
		}
	})
	_, err := s.force.Call(ctx, shard, "")
	return err
}

func (s *Service) forceAsDeputy(ctx context.Context, shard int) (bool, error) {
	o := s.seatOf(shard).deputy.Load()
	if o != nil {
		_, _ = o.force(ctx, "") // It has nothing to save to.
	}
	return o != nil, nil
}
