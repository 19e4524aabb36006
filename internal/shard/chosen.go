package shard

import (
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	// chosenRate is how many chosen repos a second the whole cluster looks up with no sign of a change.
	// A shard has one such lookup in flight, so they never stand in the way of others.
	chosenRate = 200
	// The states are searched after a rest that grows with their number.
	chosenRest, chosenRestEach = 30 * time.Second, time.Millisecond
	// leftOverRate is how many waiting repos a second a narrowed cluster drops.
	leftOverRate = 20_000
)

// tendChosen sees to it that each chosen repo is polled, and its DID looked up now and then.
func (l *Leader) tendChosen() error {
	for {
		due := func(r *actor.Repo) bool { return r.LacksPoll(l.world()) || r.IdentityIsOld(l.world()) }
		_, err := l.visitSlowly("", chosenRate, due, func(did string) (bool, error) {
			if _, err := l.call(did, func(r *repo) { r.PlanPoll(l.world()) }); err != nil {
				return false, err
			}
			_, err := l.lookUp(did, false, func(r *repo) bool { return r.IdentityIsOld(l.world()) })
			return true, err
		})
		var repos uint32
		l.log.Locked(func(h *store.Header) { repos = h.LastRepo })
		if err != nil || !syncx.Sleep(l.ctx, chosenRest+time.Duration(repos)*chosenRestEach) {
			return err
		}
	}
}

// dropLeftOvers reaches the repos that nobody chose without waiting for their turn at a host, which may never come.
func (l *Leader) dropLeftOvers() error {
	leftOver := func(r *actor.Repo) bool { return r.IsLeftOver(l.world()) }
	_, err := l.visitSlowly("", leftOverRate, leftOver, func(did string) (bool, error) {
		_, err := l.call(did, func(*repo) {}) // Any step drops it.
		return true, err
	})
	return err
}
