package shard

import (
	"maps"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// mostEarlyTracks keeps a mirror that was narrowed from the whole network from a list that no recovery would take.
const mostEarlyTracks = 2_000_000

func countedRepos(h *store.Header) (repos int64) {
	for _, count := range h.Repos[store.Waiting:] {
		repos += count
	}
	return repos
}

// fitTracksPlaced comes before the leader's first entry.
func (l *Leader) fitTracksPlaced() {
	l.log.Note(func(h *store.Header) { h.TracksPlaced = l.Chosen() && (h.TracksPlaced || h.LastRepo == 0) })
}

// PlaceEarlyTracks gives an order to each repo that was chosen before the raise, or by a narrowing, so that lists have it too.
// It calls upload once they are written, with a note if they are too many.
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
	var done bool
	var repos int64
	var notes []orders.Order
	if l.log.Locked(func(h *store.Header) { done, repos = h.TracksPlaced, countedRepos(h) }); repos*int64(l.env.Shards) > mostEarlyTracks {
		notes = append(notes, orders.TracksUnlisted) // Whether they were all chosen early is not on record.
	} else if done {
		return nil
	} else if done, err := l.scanEarlyTracks(); !done {
		return err
	}
	for upload(notes...) != nil {
		if !syncx.Sleep(l.ctx, time.Second) {
			return nil
		}
	}
	return l.log.Commit(l.ctx, func(e *entry.Entry) { e.Header.TracksPlaced = true })
}

func (l *Leader) scanEarlyTracks() (done bool, _ error) {
	l.mu.Lock()
	dids := slices.Sorted(maps.Keys(l.repos)) // A track that met the raise may have yet to reach the log.
	l.mu.Unlock()
	return l.visits.Scan("", func(did string, s *actor.State) {
		if isChosen(s) {
			dids = append(dids, did)
		}
	}, func() (bool, error) {
		page := dids
		dids = nil
		return true, l.eachOrdered(l.ctx, page, earlyTrack, func() {})
	})
}

func isChosen(s *actor.State) bool { return !s.Removed() && (s.Tracked || s.Rev != 0) }

// earlyTrack takes the earliest place, and so yields to any exclusion that the shard has lost.
func earlyTrack(_ int, r *repo) []orders.Order {
	if !isChosen(&r.State) || r.lastOrder(orders.Tracking).Status != "" {
		return nil
	}
	return []orders.Order{{Status: orders.Added, Name: r.DID, Place: orders.Earliest}}
}
