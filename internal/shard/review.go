package shard

import (
	"errors"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	// reviewRate is how many accounts a second the whole cluster asks a relay about in a review.
	reviewRate = 200
	// A review stops for a while after so many failures running.
	reviewFailures = 3
	reviewPage     = 256
)

// review asks each relay whose listing does not show its takedowns about every loaded
// repo. One is owed after a gap, and after a relay has failed to answer before a first load.
type review struct {
	mu    sync.Mutex
	state store.Review
}

func (l *Leader) loadReview() (err error) {
	if l.review.state, err = l.view.Review(); err != nil {
		return err
	}
	var empty bool
	l.log.Locked(func(h *store.Header) { empty = h.Records == 0 })
	l.updateReview(func(r *store.Review) {
		if r.Gaps == 0 && empty {
			r.Gaps = 1 // All that the shard loads will have been vetted.
		}
	})
	return nil
}

// updateReview appends the changed state to the log, and returns it.
func (l *Leader) updateReview(fn func(*store.Review)) store.Review {
	l.review.mu.Lock()
	defer l.review.mu.Unlock()
	before := l.review.state
	if fn(&l.review.state); l.review.state != before {
		w := l.shard.NewWrites()
		w.PutReview(l.review.state)
		_, _ = l.log.Write(w) // It fails only once the leader has stopped.
	}
	return l.review.state
}

func (l *Leader) oweReview() { l.updateReview(func(r *store.Review) { r.Owed = true }) }

func (l *Leader) reviewRelays() error {
	for wait := time.Second; syncx.Sleep(l.ctx, wait); {
		relays, gaps, known := l.relaysToAsk()
		state := l.updateReview(func(r *store.Review) {
			if known && !r.Running && (r.Owed || r.Gaps != gaps) {
				*r = store.Review{Gaps: gaps, Running: true}
			}
		})
		if !known || !state.Running {
			continue
		}
		began := time.Now()
		done, err := l.reviewAfter(state.After, relays)
		if err != nil {
			return err
		}
		if wait = max(min(2*wait, actor.RetryCap), time.Since(began)); done {
			wait = time.Second
			l.updateReview(func(r *store.Review) { r.Running, r.After = false, "" })
		}
	}
	return nil
}

// relaysToAsk returns those whose listings will not cover them, and what Review.Gaps should be.
func (l *Leader) relaysToAsk() (relays []string, gaps uint64, known bool) {
	for _, name := range l.env.Hosts.Relays() {
		relay := l.env.Hosts.Relay(name)
		if !relay.HostsTried || relay.Undecided() {
			return nil, 0, false
		}
		if gaps += relay.Gaps; !relay.Covered() && (relay.Failing || !relay.ListsInactive) {
			relays = append(relays, name)
		}
	}
	return relays, gaps + 1, true
}

// reviewAfter carries on from a place. The stored one passes no repo that a relay has failed on.
func (l *Leader) reviewAfter(after string, relays []string) (done bool, err error) {
	pause := time.Duration(l.env.Shards) * time.Second / reviewRate
	failed, running := false, 0
	for more := len(relays) > 0; more; {
		var dids []string
		scanned := 0
		err := l.view.States(after, func(did string, s *actor.State) bool {
			if after, scanned = did, scanned+1; s.RelaysMatter() {
				dids = append(dids, did)
			}
			return scanned < reviewPage
		})
		if err != nil {
			return false, err
		}
		for _, did := range dids {
			if running++; l.reviewRepo(relays, did) {
				running = 0
			}
			if failed = failed || running > 0; running == reviewFailures || !syncx.Sleep(l.ctx, pause) {
				return false, nil
			}
			if !failed {
				l.updateReview(func(r *store.Review) { r.After = did })
			}
		}
		more = scanned == reviewPage && l.ctx.Err() == nil
	}
	return !failed, nil
}

// reviewRepo reports whether no relay failed.
func (l *Leader) reviewRepo(relays []string, did string) bool {
	heard := true
	for _, relay := range relays {
		claim, err := l.jobs.AskRelay(l.ctx, relay, did, actor.Backfill)
		if err == nil {
			_, err = l.call(did, func(r *repo) { r.Relayed(l.world(), claim) })
		}
		heard = heard && (err == nil || errors.Is(err, hosts.ErrNoAnswer))
	}
	return heard
}
