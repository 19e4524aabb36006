package shard

import (
	"time"

	"github.com/larkfeed/atmirror/internal/sched"
)

const (
	// roundRepos, with a commit each, take about a millisecond.
	roundRepos = 8
	// roundPatience is how long they wait for each other, as behind an app that hangs or a read of the disk.
	roundPatience = 3 * time.Millisecond
)

// round is some repos of a shard whose queues one worker takes in turn. They share the shard's locks, caches and open
// entry, so that is far cheaper than a core for each. It is guarded by the leader's lock.
type round struct {
	since time.Time // its place in the pool; zero for chores
	repos []*repo
}

// offerInRoundLocked is offerLocked for a queue that has just got its first message. The shard's newest round
// takes others in until a worker turns to it.
func (r *repo) offerInRoundLocked() {
	l := r.l
	lane, since := r.placeLocked()
	open := &l.rounds.chores
	if lane == sched.Commits {
		open = &l.rounds.live
	}
	if o := *open; o != nil && len(o.repos) < roundRepos && !since.Before(o.since) {
		o.repos = append(o.repos, r)
		return
	}
	o := &round{since, append(make([]*repo, 0, roundRepos), r)}
	*open = o
	l.env.Pool.Go(lane, since, func(w *sched.Worker) {
		l.mu.Lock()
		if *open == o {
			*open = nil
		}
		if len(o.repos) > 1 {
			defer time.AfterFunc(roundPatience, func() { l.breakUp(o) }).Stop()
		}
		for len(o.repos) > 0 {
			next := o.repos[0]
			o.repos = o.repos[1:]
			messages := next.takeLocked(turnMessages)
			l.mu.Unlock()
			next.work(w, messages)
			l.mu.Lock()
		}
		l.mu.Unlock()
	})
}

// breakUp gives each repo that still waits in a round a place of its own.
func (l *Leader) breakUp(o *round) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, r := range o.repos {
		if !r.working && len(r.queue) > 0 {
			r.offerLocked()
		}
	}
	o.repos = nil
}
