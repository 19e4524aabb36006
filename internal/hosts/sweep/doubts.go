package sweep

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// A listing that calls every account active may say so of any. So the host is also asked about
// each loaded repo. Repairs queue with those questions, which therefore come in small parts.

const (
	// A part has this many repos, or as many as take doubtTime of the allowance, or else at the pace of the last part.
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
	// Below slowRate requests a second, repairs would wait long for such a part. So it takes only slowPart
	// of the allowance, if a turn has room for the question that precedes each.
	slowRate, slowPart = 8, 2 * time.Second
	// A part that is late by up to this much does not put off the next.
	doubtSlip = 2 * time.Second
	// doubtRetry is the wait after a part could not be begun.
	doubtRetry = 500 * time.Millisecond
	// A question precedes each part. If it fails for so many accounts, the part waits for trialRetry.
	trialSamples = 3
	trialRetry   = time.Minute
)

// doubts is how the questions stand under this owner.
type doubts struct {
	last    time.Time // when the latest part was due
	began   time.Time // and when it began
	size    int64
	busy    bool
	retryAt time.Time
	samples []string // DIDs from the latest pages
}

// sample takes some of a page's rows, and not always the same.
func (d *doubts) sample(rows []Listed) {
	var dids []string
	for range min(len(rows), trialSamples) {
		i := rand.IntN(len(rows)) //nolint:gosec // Any will do.
		for tries := trialSamples; tries > 0 && slices.Contains(dids, rows[i].DID); tries-- {
			i = (i + 1) % len(rows)
		}
		dids = append(dids, rows[i].DID)
	}
	for _, did := range d.samples {
		if len(dids) < trialSamples && !slices.Contains(dids, did) {
			dids = append(dids, did)
		}
	}
	d.samples = dids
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
	if d.busy || len(d.samples) == 0 || now.Before(d.retryAt) || s.Repos == 0 || s.Active != s.Repos || h.down || h.err != nil || h.pollsAreCheaperLocked() {
		return
	}
	repos, rate := min(s.Repos, cmp.Or(h.chosen, s.Repos)), cmp.Or(h.rate, unlimitedRate)
	pace := cmp.Or(h.rate, min(float64(d.size)/max(now.Sub(d.began).Seconds(), 1), unlimitedRate))
	whole := partOf(repos, max(leastDoubted, int64(pace*doubtTime.Seconds())), 0).Of
	part := Part{Doubted: true, Index: s.Doubts, Of: whole}
	if h.refuses {
		part.Of = max(whole, min(partOf(repos, fewDoubted, 0).Of, gentleParts))
	}
	if fine := partOf(repos, max(2, int64(rate*slowPart.Seconds())), 0).Of; rate < slowRate && float64(repos)+float64(fine) < doubtShare*rate*doubtTurn.Seconds() {
		part.Of = max(part.Of, fine)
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
	samples := d.samples
	wg.Go(func() {
		// A host may be slower than its allowance. Then parts would pile up ahead of its repairs.
		begun, retry := hurried == 0 || !h.node.mirror.Repairing(ctx, h.name), doubtRetry
		// Questions that fail are asked again and again, so they would pile up too.
		answered := 0
		if begun && h.node.Answers != nil {
			if answered = slices.IndexFunc(samples, func(did string) bool { return h.node.Answers(ctx, h.name, did) }); answered < 0 {
				begun, retry = false, trialRetry
			}
		}
		begun = begun && h.node.mirror.EndPass(ctx, h.name, 0, part) == nil
		h.mu.Lock()
		defer h.mu.Unlock()
		if answered > 0 {
			d.samples = slices.Concat(samples[answered:], samples[:answered])
		}
		if d.busy = false; !begun {
			d.retryAt = time.Now().Add(retry)
			h.node.room.giveBack(repos, hurried)
		} else {
			d.last, d.began, d.size = due, now, repos/int64(part.Of)
			h.dirty, s.Doubts, s.DoubtAt = true, part.end(), now.Add(doubtTurn/time.Duration(part.Of)*time.Duration(whole))
		}
	})
}
