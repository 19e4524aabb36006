package shard

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/store"
)

// passes finds the repos that a host's listing leaves out, at one bit a repo
// and no write. The bits die with the leader, which then sits the pass out unless the listing fails.
type passes struct {
	mu      sync.Mutex
	open    map[string]pass // by host
	repoSet                 // those that have been listed
}

type pass struct {
	number   uint64
	lastRepo uint32 // later ones may have appeared behind the listing's cursor
}

// BeginPass notes the start of a whole listing of a host.
func (l *Leader) BeginPass(host string, number uint64) error {
	next := pass{number: number}
	l.log.Locked(func(h *store.Header) { next.lastRepo = h.LastRepo })
	p := &l.passes
	p.mu.Lock()
	last, abandoned := p.open[host]
	if p.open == nil {
		p.open = map[string]pass{}
	}
	if last.number != number || !abandoned {
		p.open[host] = next
	}
	p.mu.Unlock()
	if !abandoned || last.number == number {
		return nil
	}
	return l.view.HostRepos(host, func(repo uint32) error {
		p.take(repo)
		return nil
	})
}

// EndPass has the host confirm each loaded repo that the listing left out, or a part of those if it has failed or is in doubt.
func (l *Leader) EndPass(ctx context.Context, host string, number uint64, part hosts.Part) error {
	if part.Doubted {
		// Every shard numbers its repos from 1, and those with one number must not all fall in one part.
		has := func(repo uint32) bool { return part.Has(repo*uint32(l.env.Shards) + uint32(l.view.Shard)) }
		return l.eachOfHost(ctx, host, has, func(r *repo) { r.ListingDoubted() })
	}
	p := &l.passes
	p.mu.Lock()
	began, ok := p.open[host]
	if ok = ok && began.number == number; ok {
		delete(p.open, host)
	}
	p.mu.Unlock()
	if part.Of <= 1 {
		l.env.listed.of(host).ended.Store(new(time.Now()))
	}
	if part == (hosts.Part{}) || part.Exhausted {
		l.env.listed.of(host).exhausted.Store(true)
	}
	if listed, whole := l.env.listed.of(host), part == (hosts.Part{}); listed.failing.Swap(!whole) && whole {
		listed.recoveries.Add(1)
	}
	leftOut := func(repo uint32) bool { return !p.take(repo) && ok && repo <= began.lastRepo }
	if part == (hosts.Part{}) {
		return l.eachOfHost(ctx, host, leftOut, func(r *repo) { r.Vanished() })
	}
	// A leader that did not see the pass begin cannot tell which were listed. These questions accuse nobody, so it asks about all.
	return l.eachOfHost(ctx, host, func(repo uint32) bool { return (leftOut(repo) || !ok) && part.Has(repo) }, func(r *repo) { r.Unlistable() })
}

// Repairing reports whether a repair or a question waits for the host.
func (l *Leader) Repairing(host string) (bool, error) {
	dids, err := l.view.Wanted(store.Queue{Host: host, Class: actor.Repair}, "", 1)
	return len(dids) > 0, err
}

// eachOfHost runs step for those of a host's loaded repos that pick chooses.
func (l *Leader) eachOfHost(ctx context.Context, host string, pick func(repo uint32) bool, step func(*repo)) error {
	var dids []string
	flush := func() error {
		defer func() { dids = dids[:0] }()
		return l.each(ctx, dids, func(_ int, r *repo) { step(r) })
	}
	err := l.view.HostRepos(host, func(repo uint32) error {
		if !pick(repo) {
			return nil
		}
		did, _, err := l.view.Owner(repo)
		if dids = append(dids, did); err != nil || len(dids) < 1000 {
			return err
		}
		return flush()
	})
	if err != nil {
		return err
	}
	return flush()
}

// Listed takes this shard's rows from a page of a host's listing.
func (l *Leader) Listed(ctx context.Context, host string, rows []hosts.Listed) error {
	claim := func(row hosts.Listed) actor.Claim {
		return actor.Claim{Active: row.Active, Status: row.Status, Redirected: row.Redirected, Rev: row.Rev, Head: row.Head}
	}
	l.env.listed.of(host).read.Store(new(time.Now()))
	rows = slices.DeleteFunc(slices.Clone(rows), func(row hosts.Listed) bool {
		repo, same := l.expected.match(row.DID, host, claim(row))
		if same = same && host != l.env.Seed && !l.isBusy(row.DID); same {
			l.passes.mark(repo)
		}
		return same
	})
	return l.bulkEvents(ctx, len(rows), func(i int) string { return rows[i].DID }, func(i int, r *actor.Repo) {
		if host == l.env.Seed {
			r.Offered(l.world(), claim(rows[i]))
		} else {
			r.Listed(l.world(), host, claim(rows[i]))
		}
	}, func(s *actor.State) {
		if s.ID != 0 && s.Host == host {
			l.passes.mark(s.ID)
		}
	})
}

// bulkEvents gives n events to their repos. Each is first tried on a copy of
// the stored state, since nearly all of a sweep changes nothing. That state says nothing
// of an event which follows another for the same repo. peek, if not nil, sees it.
func (l *Leader) bulkEvents(ctx context.Context, n int, did func(int) string, event func(int, *actor.Repo), peek func(*actor.State)) error {
	var dids []string
	var indexes []int
	changed, loaded := map[string]bool{}, false
	for i := range n {
		mark, busy := l.expected.mark(), l.isBusy(did(i))
		stored, err := l.state(did(i))
		if err != nil {
			return err
		}
		if peek != nil {
			peek(&stored)
		}
		trial := actor.Repo{State: stored, DID: did(i)}
		if !busy {
			l.expected.learn(&trial, mark)
		}
		if event(i, &trial); trial.State != stored || busy || changed[trial.DID] || l.isBusy(trial.DID) {
			dids, indexes = append(dids, trial.DID), append(indexes, i)
			changed[trial.DID], loaded = true, loaded || stored.Rev != 0
		}
	}
	if !loaded {
		l.giveWay(ctx, len(dids))
	}
	return l.each(ctx, dids, func(i int, r *repo) { event(indexes[i], &r.Repo) })
}

// While backfill is held, news of repos that are not loaded comes in at heldRate a second in the
// whole cluster, and a page waits for maxHeld at most.
const heldRate, maxHeld = 500, 2 * time.Second

// giveWay slows n such rows or entries. It never stops them, since pages are dealt in order,
// and the next may tell of a loaded repo's key or status.
func (l *Leader) giveWay(ctx context.Context, n int) {
	if n > 0 {
		ctx, cancel := context.WithTimeout(ctx, min(time.Duration(n*l.env.Shards)*time.Second/heldRate, maxHeld))
		defer cancel()
		_ = l.env.Pacer.Wait(ctx, actor.Backfill, l.log.Strain) // It fails only when the time is up.
	}
}

// isBusy reports whether a repo's stored state may be out of date.
func (l *Leader) isBusy(did string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.repos[did] != nil
}
