package shard

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/hosts/sweep"
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/store"
)

// Listed takes this shard's rows from a page of a host's listing.
func (l *Leader) Listed(ctx context.Context, host string, rows []hosts.Listed) (shown sweep.Shown, err error) {
	l.log.Locked(func(h *store.Header) { shown.Last = h.LastRepo })
	claim := func(row hosts.Listed) actor.Claim {
		return actor.Claim{Active: row.Active, Status: row.Status, Redirected: row.Redirected, Rev: row.Rev, Head: row.Head}
	}
	l.env.listed.NoteRows(host)
	rows = slices.DeleteFunc(slices.Clone(rows), func(row hosts.Listed) bool {
		repo, same := l.expected.match(row.DID, host, claim(row))
		if same = same && host != l.env.Seed && !l.isBusy(row.DID); same {
			shown.Repos = append(shown.Repos, repo)
		}
		return same
	})
	err = l.bulkEvents(ctx, sched.List, len(rows), func(i int) string { return rows[i].DID }, func(i int, r *actor.Repo) {
		if host == l.env.Seed {
			r.Offered(l.world(), claim(rows[i]))
		} else {
			r.Listed(l.world(), host, claim(rows[i]))
		}
	}, func(s *actor.State) {
		if s.ID != 0 {
			shown.Repos = append(shown.Repos, s.ID)
		}
	})
	l.scanIfCheaper(shown.Last)
	return shown, err
}

// ListingEnded has the host confirm each loaded repo that its listing has left out.
func (l *Leader) ListingEnded(ctx context.Context, host string, end sweep.End) error {
	l.env.listed.NoteEnd(host, end.Outcome)
	if end.Last == 0 {
		return nil
	}
	leftOut := func(id uint32) bool { return id <= end.Last && (end.Shown == nil || !end.Shown.Contains(id)) }
	return l.eachOfHost(ctx, host, leftOut, func(r *repo) {
		if r.Host == host {
			r.Vanished()
		}
	})
}

// eachOfHost runs step for those of a host's loaded repos that pick chooses.
func (l *Leader) eachOfHost(ctx context.Context, host string, pick func(id uint32) bool, step func(*repo)) error {
	const batch = 1000
	for after := uint32(0); ; {
		ids, dids, err := l.loadedFrom(host, after, batch, pick)
		if err == nil {
			err = l.each(ctx, dids, func(_ int, r *repo) { step(r) })
		}
		if err != nil || len(ids) < batch {
			return err
		}
		after = ids[batch-1]
	}
}

// Held returns some of the repos that are loaded from a host.
func (l *Leader) Held(host string, q sweep.HeldQuery) (held []sweep.Held, err error) {
	ids, dids, err := l.loadedFrom(host, q.After, q.Limit, func(id uint32) bool { return q.Except == nil || !q.Except.Contains(id) })
	now := l.world().Wall().Std()
	for i := 0; i < len(dids) && err == nil; i++ {
		r := actor.Repo{DID: dids[i]}
		r.State, err = l.state(r.DID)
		age := now.Sub(r.VerifiedAt.Std())
		held = append(held, sweep.Held{DID: r.DID, ID: ids[i], Rev: r.Rev, Head: r.Head(), Settled: r.Settled(), Age: age})
	}
	return held, err
}

// CountRepos is how many of a host's repos the shard knows of.
func (l *Leader) CountRepos(host string) (repos int64, err error) {
	tallies, err := l.view.Tallies(host)
	for _, n := range tallies {
		repos += n
	}
	return repos, err
}

// Recheck has a repo's host asked about it.
func (l *Leader) Recheck(ctx context.Context, did string) error {
	return l.each(ctx, []string{did}, func(_ int, r *repo) { r.ListingUnreliable() })
}

var errEnough = errors.New("enough repos")

// loadedFrom returns the first n of a host's loaded repos after an ID that pick chooses.
func (l *Leader) loadedFrom(host string, after uint32, n int, pick func(id uint32) bool) (ids []uint32, dids []string, err error) {
	err = l.view.HostRepos(host, after+1, func(id uint32) error {
		if len(ids) == n {
			return errEnough
		} else if !pick(id) {
			return nil
		}
		did, _, err := l.view.Owner(id)
		if did != "" { // It may just have been purged.
			ids, dids = append(ids, id), append(dids, did)
		}
		return err
	})
	if errors.Is(err, errEnough) {
		err = nil
	}
	return ids, dids, err
}

// bulkEvents gives n events to their repos. Each is first tried on a copy of
// the stored state, since nearly all of a sweep changes nothing. That state says nothing
// of an event which follows another for the same repo. peek, if not nil, sees it.
func (l *Leader) bulkEvents(ctx context.Context, c sched.Class, n int, did func(int) string, event func(int, *actor.Repo), peek func(*actor.State)) error {
	dids := make([]string, n)
	for i := range dids {
		dids[i] = did(i)
	}
	l.expectStates(dids)
	dids = dids[:0]
	var indexes []int
	changed, loaded := map[string]bool{}, false
	var stored actor.State
	var trial actor.Repo
	for i := range n {
		mark, busy := l.expected.mark(), l.isBusy(did(i))
		var err error
		if stored, err = l.state(did(i)); err != nil {
			return err
		}
		if peek != nil {
			peek(&stored)
		}
		trial = actor.Repo{State: stored, DID: did(i)}
		if !busy {
			l.expected.learn(&trial, mark)
		}
		if event(i, &trial); trial.State != stored || busy || changed[trial.DID] || l.isBusy(trial.DID) {
			dids, indexes = append(dids, trial.DID), append(indexes, i)
			changed[trial.DID], loaded = true, loaded || stored.Rev != 0
		}
	}
	if !loaded {
		ctx = l.giveWay(ctx, c, len(dids))
	}
	return l.each(ctx, dids, func(i int, r *repo) { event(indexes[i], &r.Repo) })
}

// While backfill is held, news of repos that are not loaded comes in at heldRate a second in the
// whole cluster, and a page waits for maxHeld at most.
const heldRate, maxHeld = 500, 2 * time.Second

// giveWay slows n such rows or entries. It never stops them, since pages are dealt in order, and the next
// may tell of a loaded repo's key or status. With the context that it returns, each takes steps in a class.
func (l *Leader) giveWay(ctx context.Context, c sched.Class, n int) context.Context {
	ctx = l.env.Sched.For(ctx, c)
	held, cancel := context.WithTimeout(ctx, min(time.Duration(n*l.env.Shards)*time.Second/heldRate, maxHeld))
	defer cancel()
	_ = sched.AwaitRoom(held, l.log.Strain) // It fails only when the time is up.
	return ctx
}

// isBusy reports whether a repo's stored state may be out of date.
func (l *Leader) isBusy(did string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.repos[did] != nil
}
