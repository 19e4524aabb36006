package hosts

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/larkfeed/atmirror/internal/hosts/client"
	"github.com/larkfeed/atmirror/internal/hosts/limiter/budget"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	// A relay counts as failing after maxRelayFailures running, or once it has answered
	// nobody for relaySilence. It is then asked only every relayProbe.
	maxRelayFailures = 8
	relaySilence     = 15 * time.Second
	relayProbe       = 2 * time.Second

	// maxQuestions is how many questions, other than a repair's, a node has at one relay at a time.
	// Every host's first loads may want one, and thousands at once would choke its list and its stream.
	maxQuestions = 32
	// A permit takes longer than a prompt relay's answer. So permitsAhead times as many questions may wait for one.
	permitsAhead = 8
)

var errRelayFailing = errors.New("the relay is failing")

// ErrNoMethod is the ErrNoAnswer of a server that refuses the question. A proxy's passing error looks the same.
var ErrNoMethod = fmt.Errorf("%w: it lacks the method", ErrNoAnswer)

// questionsPerRelay leaves half of the named slots for the relays' lists and the directory.
func (s *Service) questionsPerRelay() int64 {
	return int64(min(max(1, s.NamedSlots()/2/len(s.relays)), maxQuestions))
}

// AskRelay asks a relay about one account. It returns ErrNoAnswer if the relay lacks
// the method or the account. It waits for a relay that is only busy, but not for one that is failing.
func (s *Service) AskRelay(ctx context.Context, relay, did string, class Class) (RepoStatus, error) {
	v := s.views[relay]
	if v.failures.Load() >= maxRelayFailures && !v.probes.Allow() {
		if v.lacks.Load() {
			return RepoStatus{}, ErrNoMethod
		}
		return RepoStatus{}, errRelayFailing
	}
	asking, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	answered := v.answered.Load()
	watch := time.AfterFunc(relaySilence, func() {
		for ; v.answered.Load() != answered; syncx.Sleep(asking, relaySilence) {
			if answered = v.answered.Load(); asking.Err() != nil {
				return
			}
		}
		if asking.Err() == nil {
			v.failures.Store(maxRelayFailures)
			cancel(errRelayFailing)
		}
	})
	defer watch.Stop()
	v.asked.Add(1)
	status, err := s.askInTurn(asking, v, relay, did, class)
	if err == nil {
		v.answered.Add(1)
		v.failures.Store(0)
	} else if ctx.Err() == nil {
		v.lacks.Store(IsNoMethod(err))
		v.failures.Store(min(v.failures.Load()+1, maxRelayFailures))
	}
	if IsNoMethod(err) {
		return RepoStatus{}, ErrNoMethod
	}
	// A relay that passes the question on may pass it to the host, which cannot lift its takedown.
	if status.Missing || status.Redirected && status.Active {
		return RepoStatus{Missing: status.Missing}, ErrNoAnswer
	}
	return status, err
}

func (s *Service) askInTurn(ctx context.Context, v *relayView, relay, did string, class Class) (RepoStatus, error) {
	c := &client.Call{Class: class}
	if class == Repair {
		return s.Status(ctx, c, relay, did)
	}
	defer c.GiveBack()
	var life time.Duration
	if class == Backfill { // Its permits come after those of the relay's list, however many wait.
		if v.next.Acquire(ctx, 1) != nil {
			return RepoStatus{}, context.Cause(ctx)
		}
		defer v.next.Release(1)
		p, err := s.Reserve(ctx, c, relay, budget.General)
		if err != nil {
			return RepoStatus{}, err
		}
		life = p.Life()
	}
	if !v.awaitTurn(ctx, c, life) {
		return RepoStatus{}, context.Cause(ctx)
	}
	defer v.questions.Release(1)
	return s.Status(ctx, c, relay, did)
}

// awaitTurn gives the call's permit back at the end of its life, since the host's owner counts it as a request under way.
func (v *relayView) awaitTurn(ctx context.Context, c *client.Call, life time.Duration) bool {
	if v.questions.TryAcquire(1) {
		return true
	}
	if life > 0 {
		brief, cancel := context.WithTimeout(ctx, life)
		defer cancel()
		if v.questions.Acquire(brief, 1) == nil {
			return true
		}
	}
	c.GiveBack()
	return v.questions.Acquire(ctx, 1) == nil
}
