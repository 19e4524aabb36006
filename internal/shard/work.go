package shard

import (
	"context"
	"math/rand/v2"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/shard/change"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/shard/resync"
	"github.com/larkfeed/atmirror/internal/store"
)

// hostPort is the shard as the hosts service sees it.
type hostPort struct{ l *Leader }

func (p hostPort) Confirm(ctx context.Context) error { return p.l.log.Lead.Confirm(ctx) }

func (p hostPort) Rows(fn func(string, []byte)) error { return p.l.view.HostRows(fn) }

func (p hostPort) Save(ctx context.Context, rows map[string][]byte) error {
	return p.l.log.Commit(ctx, func(e *entry.Entry) {
		for name, value := range rows {
			e.PutHostRow(name, value)
		}
	})
}

func (p hostPort) WantedHosts(fn func(string, hosts.Class)) error {
	return p.l.view.Queues(func(q store.Queue) {
		if host := p.l.jobs.HostOf(q); host == "" {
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
	dids, err := p.l.view.Wanted(store.Queue{Host: host, Class: c}, after, n)
	p.l.expectStates(dids)
	return dids, err
}

func (p hostPort) Work(ctx context.Context, host, did string, turn *hosts.Turn) {
	select {
	case <-p.l.placed:
	case <-ctx.Done():
		return
	}
	// Once the host has been asked, the repo's commits wait. So backfill yields before that.
	ctx = p.l.env.Sched.For(ctx, change.SchedClass(turn.Class()))
	if turn.Yield(ctx, func(ctx context.Context) error { return sched.Begin(ctx, p.l.log.Strain) }) != nil {
		return
	}
	j := p.l.jobs.NewJob(ctx, host, did, turn)
	defer j.Cancel()
	p.l.work(did, job{j, make(chan struct{})}, turn)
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

// job is a repo's turn at its host. A repo has one at a time.
type job struct {
	*resync.Job
	done chan struct{}
}

func (l *Leader) work(did string, j job, turn *hosts.Turn) {
	defer close(j.done)
	var other job
	var more bool
	_, err := l.call(did, func(r *repo) {
		other = r.job
		if other.Job == nil {
			r.job = j
			r.holds++
			r.spareInbox()
			more = j.Plan(&r.Repo)
		}
	})
	if other.Job != nil {
		<-other.done // The repo has changed hosts in mid-fetch. That job will notify.
		return
	}
	for err == nil && more {
		outcome := j.Do()
		_, err = l.call(did, func(r *repo) {
			outcome(&r.Repo)
			l.Reviews.Owe(j.Unheard()) // Also before the load, in case the lead ends with it.
			r.heedBans()
			r.Settle(l.world())
			r.spareInbox()
			more = j.Plan(&r.Repo)
		})
	}
	var queue store.Queue
	var wanted bool
	t, err := l.call(did, func(r *repo) {
		if r.Loaded() {
			l.Reviews.Owe(j.Unheard())
		}
		r.EndFetch()
		r.job = job{}
		r.holds--
		queue, wanted = store.QueueOf(&r.State)
	})
	turn.Stored()
	if err == nil && l.log.Wait(l.ctx, t) == nil && wanted {
		l.notify(queue)
	}
}

// Neighbour draws from a few repos of each shard that the node has a copy of, however old.
func (p port) Neighbour(host, did string) string {
	const few = 8
	var found []string
	for s := 0; s < p.l.env.Shards && len(found) < few; s++ {
		v, seen := store.View{Shard: store.Shard(s), Reader: p.l.env.DB}, 0
		_ = v.HostRepos(host, 0, func(id uint32) error { // A shard that cannot be read has none.
			if other, served, _ := v.Owner(id); served && other != did {
				found = append(found, other)
			}
			if seen++; seen == few {
				return errEnough
			}
			return nil
		})
	}
	if len(found) == 0 {
		return ""
	}
	return found[rand.IntN(len(found))] //nolint:gosec // Any will do, but not always the same.
}
