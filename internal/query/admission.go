package query

import (
	"context"
	"errors"
	"time"

	"github.com/larkfeed/atmirror/internal/memory"
)

// A client's request is admitted at its first costly read, before it reserves memory, asks a peer or passes a barrier.
// It then waits, and begins with its first turn. Requests that have begun go first, so under overload they are only
// as many as keep the turns busy. Those that wait are bounded here. Nothing is refused while a turn and a core are free, since requests
// then wait for something else, such as an election.

// ErrOverloaded refuses a request before this node has read anything for it.
var ErrOverloaded = errors.New("the node has more reads than it can answer in time; try again shortly, or on another node")

const (
	// A request is refused if it would wait longer than burstWait to begin. Once the
	// queue has not been empty for that long, it is no burst, and the limit is steadyWait.
	burstWait, steadyWait = 400 * time.Millisecond, 40 * time.Millisecond
	// However long requests take, leastWaiting may wait. However short, mostWaitingPerTurn.
	leastWaiting, mostWaitingPerTurn = 32, 150
	// Much of a request's work lies outside its turns. So while every core is wanted, those that have not ended are bounded too.
	mostUnfinishedPerTurn = 48
	// A request keeps its place in the queue for so many reads. A peer's call, whose request has waited elsewhere, has headStart.
	rankedReads, headStart = 16, 100 * time.Millisecond
)

type requestKey struct{}

type request struct {
	gapNotes
	lasts context.Context // as long as the request

	// The rest is guarded by the lock of turns.
	rank                    memory.Rank
	waiting, begun, dropped bool
	counted                 bool // among the unfinished
	firstQueued             time.Time
	queued                  int
}

// ForRequest marks the reads of one request. None can get [ErrOverloaded] once one has had a turn, so no work is done in vain.
func ForRequest(ctx context.Context) context.Context {
	return context.WithValue(ctx, requestKey{}, &request{lasts: ctx, rank: max(memory.ClaimOf(ctx).Rank(), memory.Known)})
}

func requestOf(ctx context.Context) *request {
	r, _ := ctx.Value(requestKey{}).(*request)
	return r
}

func (r *request) waits() bool { return r != nil && r.waiting }

// rankAt returns the time by which a read that comes now is ordered in the queue.
func (r *request) rankAt(now time.Time) time.Time {
	if r == nil {
		return now.Add(-headStart)
	}
	if r.queued%rankedReads == 0 {
		r.firstQueued = now
	}
	r.queued++
	return r.firstQueued
}

type admission struct {
	waiting    int
	byRank     [memory.Stranger + 1]int // of those
	unfinished [memory.Stranger + 1]int // by rank, whether they wait or have begun
	cost       time.Duration            // the mean time in turns from one request's beginning to the next's
	spent      time.Duration            // in turns, since the last began
	queuedAt   time.Time                // since when the queue has not been empty
}

// rivalsOf counts the waiting requests for which r may be refused.
func (a *admission) rivalsOf(r *request) int {
	rivals := a.waiting
	for _, lesser := range a.byRank[r.rank+1:] {
		rivals -= lesser
	}
	return rivals
}

// admit must precede a costly read, and done must follow it.
func (t *turns) admit(ctx context.Context) (done func(), _ error) {
	r := requestOf(ctx)
	t.mu.Lock()
	defer t.mu.Unlock()
	if r == nil || r.waiting || r.begun {
		return func() {}, nil
	} else if t.isFullLocked(t.rivalsOf(r)) || !r.counted && t.isCrowdedLocked(r) {
		return nil, ErrOverloaded
	}
	if !r.counted && r.lasts.Done() != nil {
		r.counted = true
		t.unfinished[r.rank]++
		context.AfterFunc(r.lasts, func() {
			t.mu.Lock()
			defer t.mu.Unlock()
			t.unfinished[r.rank]--
		})
	}
	r.waiting, r.dropped = true, false
	t.waiting++
	t.byRank[r.rank]++
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.endWaitLocked(r)
	}, nil
}

func (t *turns) isCrowdedLocked(r *request) bool {
	rivals := 0
	for _, n := range t.unfinished[:r.rank+1] {
		rivals += n
	}
	return rivals >= mostUnfinishedPerTurn*t.size && t.coresInUse() > t.size
}

func (t *turns) isFullLocked(waiting int) bool {
	if waiting < leastWaiting || t.queue.Len() == 0 {
		return false
	}
	perTurn := waiting / t.limitLocked()
	wait := t.cost * time.Duration(perTurn)
	return perTurn >= mostWaitingPerTurn || wait > burstWait || wait > steadyWait && time.Since(t.queuedAt) > burstWait
}

// dropsLocked refuses a request that was admitted by a wrong estimate, or during a stall.
func (t *turns) dropsLocked(w *waiter) bool {
	r := w.request
	if r.waits() && t.rivalsOf(r) > leastWaiting && time.Since(w.rank) > burstWait {
		t.endWaitLocked(r)
		r.dropped = true // for the reads that it makes at the same time
	}
	return r != nil && r.dropped
}

func (t *turns) beginLocked(r *request) {
	if r != nil && !r.begun {
		t.endWaitLocked(r)
		r.begun, t.cost, t.spent = true, t.cost+(min(t.spent, burstWait)-t.cost)/16, 0
	}
}

func (t *turns) endWaitLocked(r *request) {
	if r.waiting {
		r.waiting = false
		t.waiting--
		t.byRank[r.rank]--
	}
}
