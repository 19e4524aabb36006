package sweep

import (
	"cmp"
	"context"
	"sync"
	"time"
)

// A listing that calls every account active may say so of any. So the host is also asked about
// each loaded repo. Repairs queue with those questions, which therefore come in small parts.

const (
	// A part has this many repos, or as many as take doubtTime of the allowance, if that is known.
	leastDoubted = 64
	doubtTime    = 6 * time.Second
	// A quiet host is asked about all parts in doubtTurn, if it allows that. A busy one is asked about one.
	// The first comes after firstDoubt. A new owner waits no longer either, since the last one's clock may have been wrong.
	doubtTurn  = 6 * time.Minute
	firstDoubt = cycle - doubtTurn
	// The questions take at most doubtShare of the allowance, and only pollShare if even so they would outlast MaxCost.
	doubtShare = 0.9
	// A host that has sent a 429 may do so at any burst. Its parts have fewDoubted repos, unless that makes more than gentleParts.
	fewDoubted, gentleParts = 8, 16
	// A part that is late by up to this much does not put off the next.
	doubtSlip = 2 * time.Second
	// doubtRetry is the wait after a part could not be begun.
	doubtRetry = 500 * time.Millisecond
	// trialRetry is the wait after the host has failed the question that precedes a part.
	trialRetry = time.Minute
)

// doubts is how the questions stand under this owner.
type doubts struct {
	last    time.Time // when the latest part was due
	busy    bool
	retryAt time.Time
	sample  string // a DID from the latest page
}

// resumeDoubts takes over an earlier owner's schedule, after a moment for the stream to begin.
func (h *Host) resumeDoubts() {
	wait := firstDoubt
	if at := h.saved.DoubtAt; !at.IsZero() {
		wait = max(min(at.Sub(h.since), wait), 0)
	}
	h.saved.DoubtAt, h.doubts.retryAt = h.since.Add(wait), h.since.Add(startUp)
}

// doubtLocked has the next part asked about, if that is due. While the listing fails, pollInstead does the asking.
func (h *Host) doubtLocked(ctx context.Context, wg *sync.WaitGroup, now time.Time) {
	s, d := &h.saved, &h.doubts
	if d.busy || d.sample == "" || now.Before(d.retryAt) || s.Repos == 0 || s.Active != s.Repos || h.down || h.err != nil || h.pollsAreCheaperLocked() {
		return
	}
	repos, rate := min(s.Repos, cmp.Or(h.chosen, s.Repos)), cmp.Or(h.rate, unlimitedRate)
	whole := partOf(repos, max(leastDoubted, int64(h.rate*doubtTime.Seconds())), 0).Of
	part := Part{Doubted: true, Index: s.Doubts, Of: whole}
	if h.refuses {
		part.Of = max(whole, min(partOf(repos, fewDoubted, 0).Of, gentleParts))
	}
	turn := max(doubtTurn.Seconds(), float64(repos)/(doubtShare*rate))
	if turn > MaxCost.Seconds() {
		turn = float64(repos) / (pollShare * rate)
	}
	var hurried int64
	due := now
	if now.Before(s.DoubtAt) {
		next := d.last.Add(time.Duration(turn / float64(part.Of) * float64(time.Second)))
		inTurn := part.Of > 1 && s.Doubts > 0 && !now.Before(next)
		if hurried = repos / int64(part.Of); h.facts.busy() || !inTurn || !h.node.room.take(now, repos, hurried) {
			return
		}
		due = now.Add(-min(now.Sub(next), doubtSlip))
	} else if !h.node.starts.AllowN(now, 1) {
		return
	}
	d.busy = true
	sample := d.sample
	wg.Go(func() {
		// A host may be slower than its allowance. Then parts would pile up ahead of its repairs.
		begun, retry := hurried == 0 || !h.node.mirror.Repairing(ctx, h.name), doubtRetry
		// A queue of questions that fail would have the host taken for down, and keep its repairs from showing that it is not.
		if begun && h.node.Answers != nil && !h.node.Answers(ctx, h.name, sample) {
			begun, retry = false, trialRetry
		}
		begun = begun && h.node.mirror.EndPass(ctx, h.name, 0, part) == nil
		h.mu.Lock()
		defer h.mu.Unlock()
		if d.busy = false; !begun {
			d.retryAt = time.Now().Add(retry)
			h.node.room.giveBack(repos, hurried)
		} else {
			d.last, h.dirty, s.Doubts, s.DoubtAt = due, true, part.end(), now.Add(doubtTurn/time.Duration(part.Of)*time.Duration(whole))
		}
	})
}
