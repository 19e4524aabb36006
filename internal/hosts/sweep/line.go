package sweep

import (
	"context"
	"time"

	"golang.org/x/time/rate"
)

// task is work that a host has at most one goroutine for.
type task struct {
	cancel    context.CancelCauseFunc // set while it runs
	failing   time.Time               // since when its attempts have failed
	notBefore time.Time
	hurried   bool  // its wait after a failure was ended
	line      *line // that it stands in
	called    bool  // its turn there has come
}

func (t *task) stop() {
	if t.cancel != nil {
		t.cancel(nil)
	}
}

// line has the tasks of one kind start in order, at a bounded rate. Its queue belongs to Node.Run.
type line struct {
	starts *rate.Limiter
	queue  []waiter
	// gathers says that its tasks start together: on the beat, or once a batch of them can.
	gathers bool
}

type waiter struct {
	host *Host
	task *task
}

// advance calls the tasks whose turn has come. Those that have left the line take none.
func (l *line) advance(now time.Time, onBeat bool) {
	if l.gathers && !onBeat && min(float64(len(l.queue)), l.starts.TokensAt(now)) < batchStarts {
		return
	}
	for ; len(l.queue) > 0 && l.starts.TokensAt(now) >= 1; l.queue = l.queue[1:] {
		h, t := l.queue[0].host, l.queue[0].task
		h.mu.Lock()
		if t.line == l && h.node.host(h.name) == h {
			l.starts.AllowN(now, 1)
			t.called = true
			h.wakeAt(now)
		}
		h.mu.Unlock()
		l.queue[0] = waiter{}
	}
}

// startLocked starts a task if its turn in a line has come, and returns when to look again, or zero. run must end with finishLocked.
func (h *Host) startLocked(t *task, l *line, now time.Time, run func(context.Context)) time.Time {
	switch {
	case now.Before(t.notBefore):
		return t.notBefore
	case h.facts.Down && h.facts.Paused > 0:
		return now.Add(h.facts.Paused)
	case t.called || len(l.queue) == 0 && !l.gathers && l.starts.AllowN(now, 1):
		t.line, t.called, t.cancel = nil, false, h.owner.Go(run)
		return now
	case t.line != l:
		t.line, l.queue = l, append(l.queue, waiter{h, t})
	}
	return time.Time{}
}

func (h *Host) finishLocked(t *task) {
	t.stop()
	t.cancel, t.hurried = nil, false
	h.owner.Changed(h.name)
	h.wakeAt(time.Now())
}
