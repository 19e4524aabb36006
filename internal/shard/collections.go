package shard

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/collections"
	"github.com/larkfeed/atmirror/internal/shard/change"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/shard/visit"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// When the mirror's collections change, a pass applies the new filter to each copy. A copy that
// lacks records then joins its host's queue, and keeps to its old collections until it is fetched.

// ErrTooManyFilters refuses a change that the repos' states could not name.
var ErrTooManyFilters = errors.New("a mirror can have 256 different lists of collections in its life; go back to an earlier one")

var errDamaged = fmt.Errorf("its copy is damaged, and awaits a repair%.0w", actor.ErrVoid)

// refiltering is the leader's part in a change of collections.
type refiltering struct {
	ordered syncx.Signal
	since   uint64 // the apps' generation at the last change; guarded by the log's lock
}

// setCollections does nothing if the shard has had a later order.
func (l *Leader) setCollections(e *entry.Entry, c Collections) error {
	filter, order := c.Filter, c.Order
	if order < e.Header.FilterChange.Order {
		return nil
	}
	all, was := l.changes.Filters()
	n := slices.IndexFunc(all, func(f collections.Filter) bool { return slices.Equal(f, filter) })
	if n < 0 {
		if n, all = len(all), append(slices.Clone(all), filter); n > math.MaxUint8 {
			return ErrTooManyFilters
		}
		e.PutFilters(all)
	}
	h := e.Header
	if h.FilterChange.Order = order; uint8(n) != was {
		h.Collections, h.FilterChange = filter, store.FilterChange{Order: order, Filter: uint8(n), Scanning: true, Lacking: h.FilterChange.Lacking}
		l.changes.SetFilters(all, uint8(n))
		l.refiltering.since = l.apps.NextGeneration(e)
		l.refiltering.ordered.Raise()
	}
	return nil
}

// refilterRepos makes passes over the shard until every copy has been refiltered.
func (l *Leader) refilterRepos() error {
	for waits := syncx.Doubling(time.Second, visit.MaxWait); l.ctx.Err() == nil; {
		var state store.FilterChange
		var since uint64
		l.log.Locked(func(h *store.Header) { state, since = h.FilterChange, l.refiltering.since })
		var again <-chan time.Time
		if state.Scanning && l.apps.InHandBefore(since) {
			again = time.After(100 * time.Millisecond) // A load may yet be published under the old filter.
		} else if state.Scanning {
			if err := l.refilterAll(state, since); err != nil {
				return err
			}
			again = time.After(waits.NextBackOff())
		}
		select {
		case <-again:
		case <-l.refiltering.ordered:
			waits.Reset()
		case <-l.ctx.Done():
		}
	}
	return nil
}

// refilterAll makes one pass, which counts for nothing if the collections change again meanwhile.
func (l *Leader) refilterAll(state store.FilterChange, since uint64) error {
	if err := l.log.Settle(l.ctx); err != nil {
		return err
	}
	note := func(fn func(*store.FilterChange)) error {
		return l.log.Commit(l.ctx, func(e *entry.Entry) {
			if l.refiltering.since == since {
				fn(&e.Header.FilterChange)
			}
		})
	}
	due := func(s *actor.State) bool { return s.NeedsRefiltering(state.Filter) }
	left, err := visit.Pass{
		From: visit.Place{After: state.After, Scanned: state.Scanned},
		Wanted: func() (same bool) {
			l.log.Locked(func(*store.Header) { same = l.refiltering.since == since })
			return same
		},
		Due: due,
		Do:  func(did string) string { return l.runIfDue(l.refilter(did), due) },
		Progress: func(at visit.Place) error {
			return note(func(f *store.FilterChange) { f.After, f.Scanned = at.After, at.Scanned })
		},
	}.Run(l.ctx, l.view)
	if err != nil {
		return err
	}
	return note(func(f *store.FilterChange) {
		if f.Scanning, f.Problem = left != "", left; left == "" {
			f.After = ""
		}
	})
}

func (l *Leader) refilter(did string) change.Bulk {
	return change.Bulk{
		DID: did, Class: actor.Backfill, Urgent: true,
		Check: func(r *actor.Repo, _ bool) error {
			if r.Damaged {
				return errDamaged
			} else if !r.Loaded() || r.NeedsPurge() {
				return actor.ErrVoid
			}
			return nil
		},
		Build: func(p *change.Prepared, base *actor.State) (change.Update, error) { return p.Refilter(did, base) },
	}
}
