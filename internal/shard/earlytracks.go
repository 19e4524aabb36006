package shard

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// mostEarlyTracks keeps a mirror that was narrowed from the whole network from a list that no recovery would take.
const mostEarlyTracks = 2_000_000

// uploadTracksEvery spaces a shard's uploads while accounts keep being chosen.
const uploadTracksEvery = 10 * time.Second

func countedRepos(h *store.Header) (repos int64) {
	for _, count := range h.Repos[store.Waiting:] {
		repos += count
	}
	return repos
}

// fitTracksPlaced comes before the leader's first entry.
func (l *Leader) fitTracksPlaced() {
	l.settings.chosen.added = syncx.NewSignal()
	l.log.Note(func(h *store.Header) { h.TracksPlaced = l.Chosen() && (h.TracksPlaced || h.LastRepo == 0) })
}

// newlyChosen is the repos that may have been chosen without an order, by the settings or a signal.
type newlyChosen struct {
	added syncx.Signal

	mu      sync.Mutex
	dids    []string
	tooMany bool // to remember
}

func (c *newlyChosen) add(did string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.tooMany = c.tooMany || len(c.dids) == mergedAtOnce; !c.tooMany {
		c.dids = append(c.dids, did)
	}
	c.added.Raise()
}

func (c *newlyChosen) take() (dids []string, tooMany bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	dids, tooMany = c.dids, c.tooMany
	c.dids, c.tooMany = nil, false
	return dids, tooMany
}

// PlaceEarlyTracks keeps giving an order to each chosen repo that has none, however it was chosen, so that lists have it too.
// It calls upload once some are written, or with a note once they are too many.
func (l *Leader) PlaceEarlyTracks(upload func(notes ...orders.Order) error) {
	select {
	case <-l.running:
		l.spawn(func() error { return l.placeEarlyTracks(upload) })
	case <-l.ctx.Done():
	}
}

func (l *Leader) placeEarlyTracks(upload func(notes ...orders.Order) error) error {
	if !l.Chosen() {
		return nil
	}
	uploads := rate.NewLimiter(rate.Every(uploadTracksEvery), 8)
	for first := true; first || l.settings.chosen.added.Wait(l.ctx); first = false {
		var listable bool
		var repos int64
		var notes []orders.Order
		l.log.Locked(func(h *store.Header) { listable, repos = h.TracksPlaced, countedRepos(h) })
		var wrote atomic.Bool
		if repos*int64(l.env.Shards) > mostEarlyTracks {
			notes = append(notes, orders.TracksUnlisted)
		} else if done, err := l.placeChosen(first, &wrote); !done {
			return err
		}
		for (wrote.Load() || notes != nil || !listable) && (uploads.Wait(l.ctx) != nil || upload(notes...) != nil) {
			if !syncx.Sleep(l.ctx, time.Second) {
				return nil
			}
		}
		if !listable {
			if err := l.log.Commit(l.ctx, func(e *entry.Entry) { e.Header.TracksPlaced = true }); err != nil {
				return err
			}
		}
		if notes != nil {
			break
		}
	}
	return nil
}

// placeChosen looks at the newly chosen repos, or at all.
func (l *Leader) placeChosen(all bool, wrote *atomic.Bool) (done bool, _ error) {
	dids, tooMany := l.settings.chosen.take()
	place := func() (bool, error) {
		page := slices.DeleteFunc(dids, func(did string) bool {
			o, _ := l.view.Order(orders.Key{Topic: orders.Tracking, Name: did}) // earlyTrack reads it again.
			return o.Status != ""
		})
		dids = nil
		err := l.eachOrdered(l.ctx, page, func(_ int, r *repo) []orders.Order {
			rows := r.earlyTrack()
			if rows != nil {
				wrote.Store(true)
			}
			return rows
		}, func() {})
		return err == nil, err
	}
	if !all && !tooMany {
		return place()
	}
	l.mu.Lock()
	dids = slices.Sorted(maps.Keys(l.repos)) // The store may not show yet that these are chosen.
	l.mu.Unlock()
	return l.visits.Scan("", func(did string, s *actor.State) {
		if isChosen(s) {
			dids = append(dids, did)
		}
	}, place)
}

func isChosen(s *actor.State) bool { return !s.Removed() && (s.Tracked || s.Rev != 0) }

// earlyTrack takes the earliest place, and so yields to any exclusion that the shard has lost.
func (r *repo) earlyTrack() []orders.Order {
	if !isChosen(&r.State) || r.lastOrder(orders.Tracking).Status != "" {
		return nil
	}
	return []orders.Order{{Status: orders.Added, Name: r.DID, Place: orders.Earliest}}
}
