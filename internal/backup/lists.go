package backup

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"reflect"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/larkfeed/atmirror/internal/backup/archive"
	"github.com/larkfeed/atmirror/internal/bucket"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/layers"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/version"
)

// Each shard's leader keeps that shard's exclusions in the archive, so that no restore undoes an order. It is
// asked to by the node that takes an order, after the commit, and every minute by the node that keeps the schedule.
// From version.Sixth on it keeps orders, as in orders.go, and before that a list of who is out.
const (
	// listWait is how long an order waits for the archive.
	listWait = 5 * time.Second
	// relistEvery mends a list that somebody has deleted.
	relistEvery = time.Hour
)

// ErrNotListed means that an order is in force, but that the archive does not have it yet.
var ErrNotListed = errors.New("the order is in force, but has not reached the backups' store, so a restore could undo it; the mirror keeps trying")

// ErrNotLifted refuses an order that lifts exclusions, in a cluster whose orders have no places.
var ErrNotLifted = errors.New("nothing was done: a shard has yet to read the exclusions in the backups' store, which could undo this order; try again once the store answers")

// listed is what this node last uploaded for a shard.
type listed struct {
	// whole is the last lead under which the shard has been found to lack none of the archive's orders.
	whole atomic.Pointer[replica.Lead]

	turn   *semaphore.Weighted // guards the rest
	orders uploaded
	tries  uint64
	lead   *replica.Lead
	to     string
	sum    [sha256.Size]byte
	at     time.Time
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

// RecallOrders returns once some shards have taken back from the archive any orders that they had lost.
// It must succeed before an order is lifted, since a shard cannot tell one that was lifted meanwhile from a lost one.
func (s *Source) RecallOrders(ctx context.Context, shards ...int) error {
	return s.askLeaders(ctx, s.listing.recall, shards, ErrNotLifted)
}

// BeforeOrders has some shards take back any orders that they had lost, so that the next ones are placed after those whatever the
// clocks say. It returns the SaveOrders for the next ones. While the archive does not answer, those take effect but are not confirmed.
func (s *Source) BeforeOrders(ctx context.Context, shards ...int) (save func(context.Context) error) {
	err := s.askLeaders(ctx, s.listing.recall, shards, ErrNotListed)
	return func(ctx context.Context) error {
		if err != nil {
			return err
		}
		return s.SaveOrders(ctx, shards...)
	}
}

// SaveOrders returns once the archive has the exclusions of some shards, or at once if there is no schedule.
func (s *Source) SaveOrders(ctx context.Context, shards ...int) error {
	return s.askLeaders(ctx, s.listing.save, shards, ErrNotListed)
}

func (s *Source) askLeaders(ctx context.Context, call *rpc.Method[string, struct{}], shards []int, failure error) error {
	if !s.scheduled.Load() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, listWait)
	defer cancel()
	requests := map[int]string{}
	for _, shard := range shards {
		requests[shard] = s.schedule.To
	}
	if _, err := call.CallEach(ctx, requests); err != nil {
		return fmt.Errorf("%w (%s)", failure, err.Error())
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
	began, call := time.Now(), s.listing.save
	if s.cluster.ActiveVersion() >= version.Sixth {
		call = s.listing.tidy
	}
	a, err := s.archive(ctx, s.schedule.To)
	if err != nil {
		return err
	} else if err := a.Claim(ctx, s.asWriter()); err != nil {
		return err
	} else if _, err := call.CallAll(ctx, a.Address); err != nil {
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
	if places, err := s.placesOrders(ctx, lead, shard); err != nil {
		return err
	} else if places {
		if err = s.saveOrders(ctx, lead, shard, to, &last.orders, tidy); err == nil {
			last.whole.Store(lead)
		}
		return err
	}
	_, sum, err := s.readList(ctx, lead, shard)
	if err != nil || last.lead == lead && last.to == to && last.sum == sum && time.Since(last.at) < relistEvery {
		return err
	}
	a, err := s.archive(ctx, to)
	if err != nil {
		return err
	} else if err := a.Claim(ctx, s.asWriter()); err != nil {
		return err
	}
	last.tries, last.lead = last.tries+1, nil // A try that fails may still arrive.
	err = a.PutList(ctx, s.cluster.ID(), shard, lead.Term(), last.tries, func(kept archive.ShardList) (next archive.ShardList, err error) {
		known, err := s.repeatLost(ctx, lead, shard, kept)
		if err == nil {
			next.List, sum, err = s.readList(ctx, lead, shard)
		}
		if err != nil || next.Len() == 0 {
			return next, err
		} else if known && reflect.DeepEqual(next.List, kept.List) {
			return kept, nil
		}
		next.Mark = rand.Text()
		return next, s.leaders.Commit(ctx, shard, func(_ *layers.Stack, w *store.Writes) { w.NoteUpload(next.Mark) })
	})
	if err == nil {
		last.lead, last.to, last.sum, last.at = lead, to, sum, time.Now()
		last.whole.Store(lead)
	}
	return err
}

// repeatLost reports whether a kept list is of the shard's own history. If so, what the shard lacks of it has been lifted.
// Otherwise, as on an old disk, those orders have been lost, and it gives them again.
func (s *Source) repeatLost(ctx context.Context, lead *replica.Lead, shard int, kept archive.ShardList) (known bool, err error) {
	own, _, err := s.readList(ctx, lead, shard)
	if err == nil {
		err = s.read(shard, func(v store.View) (err error) { known, err = v.HasUploaded(kept.Mark); return err })
	}
	if lost := kept.Without(own); err == nil && !known && lost.Len() > 0 {
		s.log.Warn("a shard lacks exclusions that are kept beside the backups, and carries them out", "shard", shard, "entries", lost.Len())
		err = s.leaders.Exclude(ctx, lost)
	}
	return known, err
}

func (s *Source) readList(ctx context.Context, lead *replica.Lead, shard int) (list archive.List, sum [sha256.Size]byte, err error) {
	names := map[store.Exclusion]*[]string{store.Erased: &list.Erased, store.Untracked: &list.Untracked, store.Hidden: &list.Blocked, store.HiddenHost: &list.BlockedHosts}
	last := store.Hidden
	if shard == 0 { // The others follow its hosts.
		last = store.HiddenHost
	}
	err = s.readCurrent(ctx, lead, shard, func(v store.View) error {
		entries, err := v.Exclusions(store.Excluded{}, last, math.MaxInt)
		for _, e := range entries {
			*names[e.In] = append(*names[e.In], e.Name)
		}
		return err
	})
	text, _ := json.Marshal(list) // Strings always marshal.
	return list, sha256.Sum256(text), err
}

// KeptExclusions is [archive.Archive.Exclusions] at an address. A list there is from before every order that has a place.
func KeptExclusions(ctx context.Context, open bucket.Opener, address string, clusters ...string) (_ []orders.Order, at time.Time, err error) {
	var list archive.List
	a, err := archive.Open(ctx, open, address)
	if err == nil {
		list, at, err = a.Exclusions(ctx, clusters...)
	}
	if err != nil {
		return nil, time.Time{}, fmt.Errorf("reading the exclusions in %s: %w", address, err)
	}
	return append(list.Orders, orders.List(list).Lines(orders.Earliest)...), at, nil
}
