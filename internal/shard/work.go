package shard

import (
	"context"
	"errors"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// hostPort is the shard as the hosts service sees it.
type hostPort struct{ l *Leader }

func (p hostPort) Confirm(ctx context.Context) error { return p.l.lead.Confirm(ctx) }

func (p hostPort) Rows(fn func(string, []byte)) error { return p.l.view.HostRows(fn) }

func (p hostPort) Save(ctx context.Context, rows map[string][]byte) error {
	return p.l.log.commit(ctx, func(e *entry) error {
		for name, value := range rows {
			e.PutHostRow(name, value)
		}
		return nil
	})
}

func (p hostPort) WantedHosts(fn func(string, hosts.Class)) error {
	return p.l.view.Queues(func(q store.Queue) {
		if host := p.l.hostOf(q); host != "" {
			fn(host, q.Class)
		} else {
			p.l.spawn(func() error { return p.l.unseed(q) })
		}
	})
}

func (p hostPort) Wanted(host string, c hosts.Class, after string, n int) ([]string, error) {
	if host == p.l.env.Seed {
		host = store.SeedHost
	}
	return p.l.view.Wanted(store.Queue{Host: host, Class: c}, after, n)
}

func (p hostPort) Work(ctx context.Context, host, did string, turn *hosts.Turn) {
	select {
	case <-p.l.placed:
	case <-ctx.Done():
		return
	}
	// Once the host has been asked, the repo's commits wait. So backfill yields before that.
	class := turn.Class()
	if turn.Yield(func() error { return p.l.env.Pacer.wait(ctx, class, p.l.holdBackfill) }) != nil {
		return
	}
	j := &job{l: p.l, did: did, host: host, turn: turn, class: class, done: make(chan struct{}), awaited: syncx.NewSignal()}
	j.ctx, j.cancel = context.WithCancel(ctx)
	defer j.cancel()
	j.work()
}

// hostOf returns the host that serves a queue, or "" for a seed that is no
// longer configured.
func (l *Leader) hostOf(q store.Queue) string {
	if q.Host == store.SeedHost {
		return l.env.Seed
	}
	return q.Host
}

// unseed sends the repos that were waiting for a seed to their own hosts.
func (l *Leader) unseed(q store.Queue) error {
	for after := ""; ; {
		dids, err := l.view.Wanted(q, after, 1000)
		if len(dids) == 0 || err != nil {
			return err
		}
		if err := l.each(l.ctx, dids, func(_ int, r *repo) { r.Unseed(l.world()) }); err != nil {
			return err
		}
		after = dids[len(dids)-1]
	}
}

// job is one repo's turn at its host. It runs beside the repo's queue.
type job struct {
	l         *Leader
	did, host string
	turn      *hosts.Turn
	class     actor.Class
	ctx       context.Context
	cancel    context.CancelFunc // called by the queue when the attempt is void
	done      chan struct{}
	awaited   syncx.Signal // raised while the repo has commits in its inbox

	attempt  actor.Attempt
	received bool // the host has begun to send an export
	first    bool // the rest describe a fetch that has landed
	records  int64
}

// step is what a job must do next.
type step uint8

const (
	stop step = iota
	resolve
	check
	fetch
)

func (j *job) work() {
	l := j.l
	defer close(j.done)
	var other *job
	var next step
	var state actor.State
	plan := func(r *repo) { next, state = j.plan(r), r.State }
	_, err := l.call(j.did, func(r *repo) {
		if other = r.job; other == nil {
			r.job = j
			r.holds++
			plan(r)
		}
	})
	if other != nil {
		<-other.done // The repo has changed hosts in mid-fetch. That job will notify.
		return
	}
	// Each kind of step comes once, so that a turn is bounded.
	for last := stop; err == nil && next > last; {
		last = next
		var outcome func(*repo)
		switch next {
		case resolve:
			outcome = j.resolve()
		case check:
			outcome = j.check(&state)
		case fetch:
			outcome = j.fetch(&state)
		}
		_, err = l.call(j.did, func(r *repo) {
			if outcome(r); last != fetch {
				plan(r)
			}
		})
	}
	var queue store.Queue
	var wanted bool
	t, err := l.call(j.did, func(r *repo) {
		r.EndFetch()
		r.job = nil
		r.holds--
		queue, wanted = store.QueueOf(&r.State)
	})
	if err == nil && l.log.wait(l.ctx, t) == nil && wanted {
		l.notify(queue)
	}
}

func (j *job) plan(r *repo) step {
	q, wanted := store.QueueOf(&r.State)
	switch {
	case !wanted || j.l.hostOf(q) != j.host:
		return stop
	case j.class == actor.Repair && q.Class != actor.Repair:
		return stop // Only its check was urgent.
	case !r.HasKey(j.l.world()):
		return resolve
	case r.Check && r.CheckAt == 0:
		return check
	}
	if j.attempt = r.BeginFetch(); r.Inbox > 0 {
		j.awaited.Raise()
	}
	return fetch
}

func (j *job) resolve() func(*repo) {
	err := j.l.refresh(j.ctx, j.did, j.class == actor.Repair)
	return func(r *repo) {
		if w := j.l.world(); err != nil && r.Check && r.CheckAt == 0 {
			r.CheckFailed(w, err)
		} else if err != nil {
			r.FetchFailed(w, err, true)
		}
	}
}

func (j *job) check(state *actor.State) func(*repo) {
	var epoch uint64
	if _, err := j.l.call(j.did, func(r *repo) { epoch, *state = r.Epoch, r.State }); err != nil || state.Host != j.host {
		return func(*repo) {}
	}
	status, err := j.turn.Status(j.ctx, j.did, state.Claimed)
	return j.verdict(state, epoch, status, err)
}

// verdict takes the host's word on the account, unless the repo has changed
// since epoch.
func (j *job) verdict(state *actor.State, epoch uint64, status hosts.RepoStatus, err error) func(*repo) {
	claim := actor.Claim{Active: status.Active, Status: status.Status, Rev: status.Rev, Head: status.Head}
	by := actor.ByHost
	switch {
	case err != nil:
	case status.Missing || !claim.Active && claim.Status == actor.Deleted:
		// The old home of a migrated account says the same. A changed host moves the epoch.
		if claim = (actor.Claim{Status: actor.Deleted}); state.Loaded() {
			err = j.l.refresh(j.ctx, j.did, true)
		}
	case claim.Active && state.Upstream:
		var relay actor.Claim
		if relay, err = j.relayTakedown(); relay.TakenDown() {
			claim, by = relay, actor.ByRelay
		}
	}
	return func(r *repo) {
		switch w := j.l.world(); {
		case r.Epoch != epoch:
		case err == nil:
			r.Decided(w, claim, by)
		case r.Check:
			r.CheckFailed(w, err)
		default:
			r.FetchFailed(w, err, true)
		}
	}
}

// relayTakedown returns the word of a relay that has itself taken down an account
// that its host shows, if any has.
func (j *job) relayTakedown() (actor.Claim, error) {
	for _, src := range j.l.env.Sources {
		if src.Origin == j.host {
			continue
		}
		status, err := j.l.env.Hosts.Status(j.ctx, src.Origin, j.did)
		if reply, ok := errors.AsType[*hosts.HTTPError](err); err != nil && (!ok || !reply.LacksMethod()) {
			return actor.Claim{}, err // A relay that is failing has lifted nothing.
		}
		if claim := (actor.Claim{Active: status.Active, Status: status.Status}); claim.TakenDown() {
			return claim, nil
		}
	}
	return actor.Claim{}, nil
}
