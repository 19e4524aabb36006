package sweep

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// A listing that fails says nothing of an account, and one that calls every account active may say so of any.
// The owner then asks the host about each loaded repo in turn. It does so itself, at an even pace, and stops at
// the first failure. So no question stands in a queue with repairs, and an answer that is no news writes nothing.

const (
	// A round begins this often, and is spread over nearly all of that time. The first ends within a cycle.
	roundEvery = 6 * time.Minute
	evenRound  = roundEvery - 2*slowAnswer - time.Second
	firstRound = cycle - roundEvery
	// One that stands in for a listing may be nearly a cycle late already.
	urgentRound = time.Minute
	// A repo that was downloaded so recently can wait for the next round, which reaches it within ten minutes of that.
	freshFor = 210 * time.Second

	// A round takes at most roundShare of the allowance, and only largeShare if even so it would outlast MaxCost.
	roundShare, largeShare = 0.9, 0.25
	// A host that is busy without a pause, and whose listing works, gets
	// busyQuestions in the time of a round, or busyShare of a known allowance.
	busyQuestions, busyShare = 64, 1.0 / 60
	// A node asks so many a second, and its hosts take turns.
	nodeQuestions = 1000

	// A round ends in time if answers take up to slowAnswer. At most maxOpen are awaited, or maxPromptOpen if its pace needs that many such answers.
	slowAnswer, maxOpen, maxPromptOpen = 4 * time.Second, 64, 256
	// Repos are read from their shards, and the place is saved, for about this long at a time.
	batchTime = 5 * time.Second
)

var errNoQuestions = errors.New("the listing answers for the accounts again")

// Place is a repo in a round of questions, which goes by shard and then by ID. The zero value is the start.
type Place struct {
	Shard int    `cbor:"1,keyasint,omitempty"`
	Repo  uint32 `cbor:"2,keyasint,omitempty"`
}

func (h *Host) needsQuestionsLocked() bool {
	s := &h.saved
	return s.Held && (h.saved.Failure != none || s.Repos > 0 && s.Active == s.Repos) && !h.pollsAreCheaperLocked()
}

// tendQuestionsLocked returns when to look again, or zero.
func (h *Host) tendQuestionsLocked(now time.Time) time.Time {
	line := h.node.rounds
	switch s := &h.saved; {
	case h.questions.cancel != nil:
		return now
	case !h.needsQuestionsLocked():
		return time.Time{}
	case s.Asked == Place{} && now.Before(s.AskAt):
		return s.AskAt
	case s.Failure == none && s.Repos < busyQuestions:
		line = h.node.smallRounds
	}
	return h.startLocked(&h.questions, line, now, func(ctx context.Context) { h.roundEnded(h.askRound(ctx)) })
}

func (h *Host) roundEnded(err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case err == nil:
		if !h.dirty && h.questions.failing.IsZero() {
			origin := h.node.origin
			h.dirty, h.saveBy = true, origin.Add(time.Since(origin).Truncate(roundsSavedEvery)+roundsSavedEvery)
		}
		if h.saved.Asked == (Place{}) { // It had nobody to ask about.
			h.saved.AskAt = time.Now().Add(roundEvery)
		}
		h.saved.Asked = Place{}
	case h.saved.Dead:
		h.questions.fail(time.Now(), deadAfter)
	case !errors.Is(err, errNoQuestions):
		h.questions.fail(time.Now(), maxRetry)
	}
	h.finishLocked(&h.questions)
}

// pace returns how many questions a second the host is to get now, or 0 for none. atCommit says that they stand in for its listing.
func (h *Host) pace() (perSecond float64, atCommit bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	f, repos, within := &h.facts, float64(h.known), evenRound
	if !h.needsQuestionsLocked() {
		return 0, false
	} else if atCommit = h.saved.Failure != none; atCommit {
		within = urgentRound
	}
	most := roundShare * f.allowance()
	large := repos > most*MaxCost.Seconds()
	if large {
		most = largeShare * f.allowance()
	}
	// A few repos are asked about a second apart, over one connection.
	perSecond = min(max(repos/within.Seconds(), min(1, largeShare*f.allowance())), most)
	switch least := busyQuestions / roundEvery.Seconds(); {
	case atCommit:
	case large && h.listing.cancel != nil && f.full(): // The listing may need the whole allowance.
		perSecond = min(perSecond, least)
	case f.Loading || f.now.Sub(f.quiet) > hiccup:
		perSecond = min(perSecond, max(least, busyShare*f.Rate))
	}
	return perSecond, atCommit
}

// round is the questions of one goroutine.
type round struct {
	*Host
	open     syncx.Window
	last     time.Time     // when the latest question was due
	answered bool          // until then they go one by one
	fastest  time.Duration // of the answers
}

// askRound carries on with the round under way, or makes a new one.
func (h *Host) askRound(ctx context.Context) error {
	r := &round{Host: h}
	defer r.open.Discard()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	h.mu.Lock()
	from, shards := h.saved.Asked, slices.Clone(h.saved.Shards)
	listed := h.saved.Failure == none && !h.node.Chosen
	if listed {
		h.known = h.saved.Repos
	}
	h.mu.Unlock()
	if !listed {
		if err := h.countRepos(ctx); err != nil {
			return err
		}
	}
	for _, shard := range shards {
		if shard > from.Shard {
			from = Place{Shard: shard}
		}
		for more := shard == from.Shard; more; {
			var repos []Held
			var err error
			if repos, more, err = h.heldAfter(ctx, from); err != nil {
				return err
			}
			for _, repo := range repos {
				from.Repo = repo.ID
				if err := r.ask(ctx, from, repo); err != nil {
					return err
				}
			}
		}
	}
	return r.open.Conclude(0)
}

// heldAfter returns the next repos of one shard to ask about.
func (h *Host) heldAfter(ctx context.Context, at Place) (repos []Held, more bool, err error) {
	pace, _ := h.pace()
	q := HeldQuery{After: at.Repo, Limit: 4 + int(min(pace*batchTime.Seconds(), fullPage))}
	h.mu.Lock()
	if shown := h.shown[at.Shard].Shown; shown != nil && h.partAnswersLocked() {
		q.Except = shown.Clone()
	}
	h.mu.Unlock()
	err = h.node.callShards(ctx, q.Limit, func() (err error) {
		repos, err = h.node.Mirror.Held(ctx, h.name, at.Shard, q)
		return err
	})
	return repos, len(repos) == q.Limit, err
}

// partAnswersLocked reports whether a listing that has failed answers for the repos that it did show.
func (h *Host) partAnswersLocked() bool {
	return h.saved.Failure != none && time.Since(h.start) < firstRound && (h.saved.Active < h.saved.Repos || h.saved.Began.IsZero())
}

// ask begins one question when it is due.
func (r *round) ask(ctx context.Context, at Place, repo Held) error {
	atCommit, err := r.awaitTurn(ctx)
	if err != nil {
		return err
	}
	began, fresh := time.Now(), !atCommit && r.canWaitARound(repo)
	r.open.Go(func() func() error {
		same, err := fresh, error(nil)
		if repo.Settled && !fresh {
			same, err = r.node.Ask(ctx, r.name, repo, atCommit)
		}
		took := time.Since(began)
		if err == nil && !same {
			err = r.node.callShards(ctx, 1, func() error { return r.node.Mirror.Recheck(ctx, repo.DID) })
		}
		return func() error { return r.conclude(at, began, took, repo.Settled && !fresh, err, ctx.Err()) }
	})
	return r.open.Conclude(r.mayAwait())
}

// mayAwait is how many questions may be open when another begins.
func (r *round) mayAwait() int {
	if !r.answered {
		return 0
	}
	pace, _ := r.pace()
	r.mu.Lock()
	defer r.mu.Unlock()
	open := min(roundShare*r.facts.allowance()*max(slowAnswer, r.fastest).Seconds(), maxOpen-1) // More might only queue for permits.
	if r.fastest <= slowAnswer {
		open = max(open, min(pace*r.fastest.Seconds(), maxPromptOpen-1))
	}
	return int(open)
}

// canWaitARound reports whether a repo's download stands in for its question. Its turn passes all the same, so that the
// next round comes to it on time. There is no time to spare where rounds take longer than usual, and little to gain at a small host.
func (h *Host) canWaitARound(repo Held) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	onTime := h.known >= fullPage && float64(h.known) <= min(roundShare*h.facts.allowance(), nodeQuestions)*evenRound.Seconds()
	return onTime && repo.Settled && 0 < repo.Age && repo.Age < freshFor
}

func (r *round) awaitTurn(ctx context.Context) (atCommit bool, err error) {
	for {
		pace, atCommit := r.pace()
		if pace == 0 {
			return false, errNoQuestions
		}
		due := r.last.Add(time.Duration(float64(time.Second) / pace))
		if wait := time.Until(due); wait <= 0 {
			if r.last = due; wait < -tick { // Only the slips of a timer are made up for.
				r.last = time.Now()
			}
			return atCommit, cmp.Or(r.node.questions.Wait(ctx), r.open.Conclude(maxPromptOpen))
		} else if !syncx.Sleep(ctx, min(wait, time.Second)) {
			return false, ctx.Err()
		}
	}
}

// conclude moves the place past a repo. The next attempt begins with one that has failed, and passes over it if it fails again.
func (r *round) conclude(at Place, began time.Time, took time.Duration, asked bool, failure, stopped error) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if failure != nil && (r.questions.failing.IsZero() || stopped != nil || errors.Is(failure, ErrDown)) {
		return failure
	}
	s := &r.saved
	if s.Asked == (Place{}) {
		s.AskAt, r.savedAt = began.Add(roundEvery), began
	}
	if s.Asked = at; failure == nil && asked {
		r.answered, r.fastest, r.questions.failing = true, min(cmp.Or(r.fastest, took), took), time.Time{}
	}
	r.saveIfLocked(r.questions.failing.IsZero() && time.Since(r.savedAt) > batchTime)
	return failure
}
