package hosts

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/larkfeed/atmirror/internal/hosts/budget"
)

// A host whose getRepoStatus alone fails looks down to a queue of questions, and each probe would go to the next of them.
// So once they have failed for a while, every second or third knocks first: it asks getRepo, which repairs need, for an account that nobody has.
// If the host answers, those questions' failures are not held against it. If not, the next knock tries the listing instead.

const (
	// maxRemembered is of how many hosts a node remembers how they take questions.
	maxRemembered = 1 << 16
	// knockAfter outlasts the failures of a limiter that refuses with 503, which must be learnt from them.
	knockAfter = 5 * time.Second
)

// failing is a run of failed questions at one host.
type failing struct {
	since time.Time
	ahead int  // so many more go before the next knock
	up    bool // the latest knock was answered
	list  bool // the next goes to the listing
}

// knock reports whether a host whose questions fail has shown that it is up.
func (t *Turn) knock(ctx context.Context) (up bool) {
	run, fails := t.s.failing.Peek(t.job.Host)
	if !fails || run.ahead > 0 || time.Since(run.since) < knockAfter {
		return run.up
	}
	c := t.begin()
	// The name changes, or the budget would come to blame the account for an outage.
	c.url = fmt.Sprintf("%s%s?did=did:web:probe-%08x.invalid", t.job.Host, getRepoPath, rand.Uint32()) //nolint:gosec // Any will do.
	if c.maxBytes = maxErrorBytes; run.list {
		c.url = t.job.Host + listReposPath + "?limit=1"
	}
	if resp, err := t.s.do(ctx, c); err == nil {
		discard(resp)
	}
	// Some questions go alone, and chance says which, or all that a limiter lets through might be knocks.
	run.ahead, run.up = 1+rand.IntN(2), c.outcome >= budget.Succeeded //nolint:gosec // Any will do.
	switch {
	case run.up:
		run.ahead++ // This turn's own.
	case c.outcome.IsFailure():
		run.list = !run.list
	default:
		return false
	}
	t.s.failing.Add(t.job.Host, run)
	return run.up
}

// noteQuestion takes what became of a getRepoStatus.
func (s *Service) noteQuestion(host string, outcome budget.Outcome) {
	if outcome.IsFailure() {
		run, _ := s.failing.Peek(host)
		run.since, run.ahead = cmp.Or(run.since, time.Now()), max(run.ahead-1, 0)
		s.failing.Add(host, run)
	} else if outcome >= budget.Succeeded {
		s.failing.Remove(host)
	}
}
