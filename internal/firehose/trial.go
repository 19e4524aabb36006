package firehose

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/fitness"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/verify"
)

// A reader cannot tell a narrow link of its own from a slow relay, and a change of reader costs every
// shard a catch-up, just when the relay has nothing to spare. So another node first reads the same
// frames for a moment. If the relay is what is slow, that node does no better.

// clearlyFaster is by how much it must do better.
const clearlyFaster = 1.25

var errTried = errors.New("the trial is over")

// trial is a connection whose frames are only counted.
type trial struct {
	length   time.Duration
	openedAt time.Time

	first, last     atp.Seq
	firstAt, lastAt time.Time
}

func (t *trial) opened(now time.Time) { t.openedAt = now }

func (t *trial) frame(_ context.Context, h *verify.Header, _ []byte, at time.Time) error {
	if h.Seq == 0 {
		return nil
	}
	if t.first == 0 {
		t.first, t.firstAt = h.Seq, at
	}
	if t.last, t.lastAt = h.Seq, at; at.Sub(t.firstAt) >= t.length {
		return errTried
	}
	return nil
}

func (t *trial) tick(now time.Time) error {
	if now.Sub(t.openedAt) > 3*t.length {
		return errAgain
	}
	return nil
}

// Try reads the relay from a cursor for a moment, and returns how far it got in a second, or 0 if it failed.
func (r *Router) Try(ctx context.Context, after atp.Seq) (rate float64) {
	t := &trial{length: r.time.slice}
	if !errors.Is(r.endpoint().stream(ctx, after, t), errTried) {
		return 0
	}
	return float64(t.last-t.first) / t.lastAt.Sub(t.firstAt).Seconds()
}

// Reaches reports whether a new connection soon brings a frame that the relay is known to have, or a later one.
func (r *Router) Reaches(ctx context.Context, known atp.Seq, patience time.Duration) bool {
	var timer sync.WaitGroup
	defer timer.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer.Go(func() {
		fitness.SleepFairly(ctx, patience)
		cancel()
	})
	return errors.Is(r.endpoint().stream(ctx, max(known-1, 0), &probe{limit: r.time.dead, needsFrame: true, least: known}), errWorks)
}

// Outrun reports whether try, which calls another node's Try, does clearly better than this node's own connection.
// That is timed both before and beside the trial, which may take from its bandwidth or meet a relay that has recovered.
func (r *Router) Outrun(ctx context.Context, try func(after atp.Seq) (rate float64)) bool {
	rateDuring := func(wait func(head atp.Seq)) float64 {
		head, began := r.Status().Seq, time.Now()
		wait(head)
		return float64(r.Status().Seq-head) / time.Since(began).Seconds()
	}
	var theirs float64
	before := rateDuring(func(atp.Seq) { syncx.Sleep(ctx, r.time.slice/2) })
	beside := rateDuring(func(head atp.Seq) { theirs = try(head) })
	return theirs > clearlyFaster*max(0, before, beside)
}
