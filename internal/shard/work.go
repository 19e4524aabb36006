package shard

import (
	"context"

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
		if host := p.l.hostOf(q); host == "" {
			// These were waiting for a seed, and go to their own hosts.
			p.l.spawn(func() error { return p.l.eachWanted(q, func(r *repo) { r.Unseed(p.l.world()) }) })
		} else if q.Class != actor.Keyless {
			fn(host, q.Class)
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
	if turn.Yield(func() error { return p.l.env.Pacer.wait(ctx, class, p.l.strain) }) != nil {
		return
	}
	j := &job{l: p.l, did: did, host: host, turn: turn, class: class, done: make(chan struct{}), awaited: syncx.NewSignal()}
	j.ctx, j.cancel = context.WithCancel(ctx)
	defer j.cancel()
	growStack(false)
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

// eachWanted runs step for the repos of a queue.
func (l *Leader) eachWanted(q store.Queue, step func(*repo)) error {
	for after := ""; ; {
		dids, err := l.view.Wanted(q, after, 1000)
		if len(dids) == 0 || err != nil {
			return err
		}
		if err := l.each(l.ctx, dids, func(_ int, r *repo) { step(r) }); err != nil {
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

	vetted   bool
	unheard  bool // a relay failed to answer then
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
	vet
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
		case vet:
			outcome = j.vet(&state)
		case check:
			outcome = j.check(&state)
		case fetch:
			outcome = j.fetch(&state)
		}
		_, err = l.call(j.did, func(r *repo) {
			outcome(r)
			if r.heedBans(); last != fetch {
				plan(r)
			}
		})
	}
	var queue store.Queue
	var wanted bool
	t, err := l.call(j.did, func(r *repo) {
		if j.unheard && r.Loaded() {
			l.oweReview()
		}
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
	case !wanted || q.Class == actor.Keyless || j.l.hostOf(q) != j.host:
		return stop
	case j.class == actor.Repair && q.Class != actor.Repair:
		return stop // Only its check was urgent.
	case !r.HasKey(j.l.world()):
		return resolve
	case j.needsVetting(&r.State):
		return vet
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
