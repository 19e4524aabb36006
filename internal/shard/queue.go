package shard

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/shard/entry"
)

// A repo's queue has no goroutine of its own. While it has messages it is offered to the node's pool,
// and whoever comes first takes it: a worker, or a caller who would only wait.

// turnMessages of one repo take about a millisecond.
const turnMessages = 16

// message is one step of a repo's actor. step may change the repo and add to
// its writes; done is called once those are in the log, or never will be.
type message struct {
	step func(*repo)
	done func(last *entry.Ticket)
}

// beforeAll dates a call. The repo's later frames wait behind it, so under the present date they would wait out a backlog twice.
var beforeAll = time.Unix(0, 0)

// queued is a message and, unless it is a chore, when its frame arrived.
type queued struct {
	message
	arrived time.Time
}

func (m queued) isLive() bool { return !m.arrived.IsZero() }

// send queues a chore.
func (l *Leader) send(did string, m message) { l.sendLive(did, time.Time{}, m) }

// sendLive queues a message for a frame that arrived at a time.
func (l *Leader) sendLive(did string, arrived time.Time, m message) {
	l.mu.Lock()
	r := l.enqueueLocked(did, queued{m, arrived})
	switch {
	case r == nil || r.working:
	case len(r.queue) == 1:
		r.offerInRoundLocked()
	case !arrived.IsZero() && !r.offered:
		r.offerLocked()
	}
	if l.mu.Unlock(); r == nil {
		m.done(nil)
	}
}

// enqueueLocked returns nil once the leader has stopped.
func (l *Leader) enqueueLocked(did string, m queued) *repo {
	if l.stopped {
		return nil
	}
	r := l.repos[did]
	if r == nil {
		r = &repo{l: l}
		r.DID, r.saved.Cache = did, l.states
		l.repos[did] = r
	}
	if r.queue = append(r.queue, m); !r.running {
		r.running = true
		l.wg.Add(1)
	}
	return r
}

// placeLocked returns the queue's place in the pool, which is that of its first live message. The chores before that go with it.
func (r *repo) placeLocked() (sched.Lane, time.Time) {
	i := slices.IndexFunc(r.queue, queued.isLive)
	if r.offered = i >= 0; !r.offered {
		return sched.Chores, time.Time{}
	}
	return sched.Commits, r.queue[i].arrived
}

func (r *repo) offerLocked() {
	lane, since := r.placeLocked()
	r.l.env.Pool.Go(lane, since, func(w *sched.Worker) {
		r.l.mu.Lock()
		messages := r.takeLocked(turnMessages)
		r.l.mu.Unlock()
		r.work(w, messages)
	})
}

// takeLocked returns the next messages, up to n, unless another goroutine has the queue. They must be passed to work.
func (r *repo) takeLocked(n int) (messages []queued) {
	if n = min(n, len(r.queue)); r.working || n == 0 {
		return nil
	}
	messages, r.queue, r.working, r.offered = r.queue[:n:n], r.queue[n:], true, false
	return messages
}

func (r *repo) work(w *sched.Worker, messages []queued) {
	if len(messages) == 0 {
		return
	}
	r.worker = w
	for _, m := range messages {
		r.handle(m.step)
		m.done(r.last)
	}
	clear(messages)
	l := r.l
	l.mu.Lock()
	defer l.mu.Unlock()
	r.working, r.hints = false, r.look()
	if len(r.queue) > 0 {
		r.offerLocked()
		return
	}
	r.queue, r.running = nil, false
	r.retireLocked()
	l.wg.Done()
}

// isRunning reports whether a repo's queue has messages.
func (l *Leader) isRunning(did string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	r := l.repos[did]
	return r != nil && r.running
}

// call runs step on a repo's queue. It returns the entry after which the store
// shows the outcome. A first load makes five calls, so they should not wait for the pool.
func (l *Leader) call(did string, step func(*repo)) (*entry.Ticket, error) {
	done := make(chan *entry.Ticket, 1)
	l.mu.Lock()
	r := l.enqueueLocked(did, queued{message{step, func(t *entry.Ticket) { done <- t }}, beforeAll})
	if r == nil {
		l.mu.Unlock()
		return nil, entry.ErrStopped
	}
	messages := r.takeLocked(len(r.queue))
	l.mu.Unlock()
	r.work(nil, messages)
	t := <-done
	if l.ctx.Err() != nil {
		return nil, entry.ErrStopped
	}
	return t, nil
}

// each runs a chore for many repos at once, and returns when all is applied.
func (l *Leader) each(ctx context.Context, dids []string, step func(i int, r *repo)) error {
	return l.eachLive(ctx, dids, time.Time{}, step)
}

// eachLive is each for frames that arrived at a time.
func (l *Leader) eachLive(ctx context.Context, dids []string, arrived time.Time, step func(i int, r *repo)) error {
	if err := l.Present(); err != nil || len(dids) == 0 {
		return err
	}
	l.expectStates(dids)
	var wg sync.WaitGroup
	wg.Add(len(dids))
	done := func(*entry.Ticket) { wg.Done() }
	for i, did := range dids {
		sched.Chore(ctx, i)
		l.sendLive(did, arrived, message{func(r *repo) { step(i, r) }, done})
	}
	if wg.Wait(); l.ctx.Err() != nil {
		return entry.ErrStopped
	}
	return l.log.Settle(ctx)
}
