package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/larkfeed/atmirror/internal/backup/archive"
	"github.com/larkfeed/atmirror/internal/bucket"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// Each shard's leader keeps that shard's exclusions in the archive, so that no restore undoes an order. It is
// asked to by the node that takes an order, after the commit, and every minute by the node that keeps the schedule.
const (
	// listWait is how long an order waits for the archive.
	listWait = 5 * time.Second
	// relistEvery mends a list that somebody has deleted.
	relistEvery = time.Hour
)

// ErrNotListed means that an order is in force, but that the archive does not have it yet.
var ErrNotListed = errors.New("the order is in force, but has not reached the backups' store, so a restore could undo it; the mirror keeps trying")

// listed is what this node last uploaded for a shard.
type listed struct {
	// whole is the last lead under which the shard has been found to lack none of the archive's orders.
	whole atomic.Pointer[replica.Lead]

	turn   *semaphore.Weighted // guards the rest
	orders uploaded
}

// listCalls take an archive's address to a shard's leader.
type listCalls struct{ save, recall, tidy *rpc.Method[string, struct{}] }

func (s *Source) registerLists() {
	s.listing.save = rpc.Register(s.cluster.Calls(), "backup.list", rpc.Leader, func(ctx context.Context, shard int, to string) (struct{}, error) {
		return struct{}{}, s.saveList(ctx, shard, to, false)
	})
	s.listing.tidy = rpc.Register(s.cluster.Calls(), "backup.tidy", rpc.Leader, func(ctx context.Context, shard int, to string) (struct{}, error) {
		return struct{}{}, s.saveList(ctx, shard, to, true)
	})
	s.listing.recall = rpc.Register(s.cluster.Calls(), "backup.recall", rpc.Leader, func(ctx context.Context, shard int, to string) (struct{}, error) {
		if lead := s.cluster.Replicas().Lead(uint16(shard)); lead != nil && lead == s.listOf(shard).whole.Load() {
			return struct{}{}, nil
		}
		return struct{}{}, s.saveList(ctx, shard, to, false)
	})
}

func (s *Source) listOf(shard int) *listed {
	entry, _ := s.lists.LoadOrStore(shard, &listed{turn: semaphore.NewWeighted(1)})
	return entry.(*listed)
}

// BeforeOrders has some shards take back any orders that they had lost, so that the next ones are placed after those whatever the
// clocks say. It returns the SaveOrders for the next ones. While the archive does not answer, those take effect but are not confirmed.
func (s *Source) BeforeOrders(ctx context.Context, shards ...int) (save func(context.Context) error) {
	err := s.askLeaders(ctx, s.listing.recall, shards)
	return func(ctx context.Context) error {
		if err != nil {
			return err
		}
		return s.SaveOrders(ctx, shards...)
	}
}

// SaveOrders returns once the archive has the exclusions of some shards, or at once if no node has a schedule.
func (s *Source) SaveOrders(ctx context.Context, shards ...int) error {
	return s.askLeaders(ctx, s.listing.save, shards)
}

// RecallOrders has some shards take back the archive's orders that they have lost, even before Serve.
func (s *Source) RecallOrders(ctx context.Context, shards ...int) error {
	return s.callLeaders(ctx, s.listing.recall, shards)
}

func (s *Source) askLeaders(ctx context.Context, call *rpc.Method[string, struct{}], shards []int) error {
	if !s.serves.Load() {
		return nil
	}
	return s.callLeaders(ctx, call, shards)
}

func (s *Source) callLeaders(ctx context.Context, call *rpc.Method[string, struct{}], shards []int) error {
	ctx, cancel := context.WithTimeout(ctx, listWait)
	defer cancel()
	to, requests := s.schedule.To, map[int]string{}
	var err error
	if to == "" {
		to, err = s.leaders.OthersFolder(ctx)
	}
	if to != "" {
		for _, shard := range shards {
			requests[shard] = to
		}
		_, err = call.CallEach(ctx, requests)
	}
	if err != nil {
		return fmt.Errorf("%w (%s)", ErrNotListed, err.Error())
	}
	return nil
}

func (s *Source) keepLists(ctx context.Context) {
	for pause := time.Duration(0); syncx.Sleep(ctx, pause); {
		err := s.saveLists(ctx)
		s.note(func(st *Status) { st.ListError = textOf(err) })
		if pause = min(lookEvery, s.schedule.Every); err != nil {
			pause = min(pause, listWait)
		}
	}
}

func (s *Source) saveLists(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, lookEvery)
	defer cancel()
	began := time.Now()
	a, err := s.archive(ctx, s.schedule.To)
	if err != nil {
		return err
	} else if err := a.Claim(ctx, s.asWriter()); err != nil {
		return err
	} else if err := s.leaders.NoteSchedule(ctx); err != nil {
		return err
	} else if _, err := s.listing.tidy.CallAll(ctx, a.Address); err != nil {
		return err
	}
	since, err := a.NoteListed(ctx, s.asWriter(), began)
	if err == nil {
		s.note(func(st *Status) { st.claimed = since })
	}
	return err
}

func (s *Source) saveList(ctx context.Context, shard int, to string, tidy bool) error {
	last := s.listOf(shard)
	if err := last.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer last.turn.Release(1)
	lead := s.cluster.Replicas().Lead(uint16(shard))
	if err := s.readCurrent(ctx, lead, shard, func(store.View) error { return nil }); err != nil {
		return err
	} else if err := s.saveOrders(ctx, lead, shard, to, &last.orders, tidy); err != nil {
		return err
	}
	last.whole.Store(lead)
	return nil
}

// listFreshFor is how long after a mirror's last word the list in its archive counts as the latest.
const listFreshFor = time.Hour

// Kept is the orders that are known beside a backup.
type Kept struct {
	Orders []orders.Order
	// At is when the mirror last confirmed that they were all, or zero.
	At       time.Time
	unplaced bool
}

// Fresh reports whether they are the latest.
func (k *Kept) Fresh() bool { return time.Since(k.At).Abs() <= listFreshFor }

// HasAllTracks reports whether they also name every account that was tracked.
func (k *Kept) HasAllTracks() bool {
	return k.Fresh() && !k.unplaced && !slices.Contains(k.Orders, orders.TracksUnlisted)
}

// KeptExclusions merges [archive.Archive.Exclusions] at some addresses, which may be empty.
func KeptExclusions(ctx context.Context, open bucket.Opener, addresses []string, clusters ...string) (all Kept, _ error) {
	for _, address := range slices.Compact(addresses) {
		if address == "" {
			continue
		}
		var listed archive.Listed
		a, err := archive.Open(ctx, open, address)
		if err == nil {
			listed, err = a.Exclusions(ctx, clusters...)
		}
		if err != nil {
			return all, fmt.Errorf("reading the exclusions in %s: %w", address, err)
		}
		if all.Orders = append(all.Orders, listed.Orders...); listed.At.After(all.At) {
			all.At, all.unplaced = listed.At, listed.Unplaced
		}
	}
	return all, nil
}
