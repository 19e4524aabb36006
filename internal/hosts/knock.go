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
// So once they have failed for a while, each knocks first: it asks getRepo, which repairs need, for an account that nobody has.
// If the host answers, that question's failure is not held against it. If not, knocks and questions take turns as probes.

const (
	// maxRemembered is of how many hosts a node remembers how they take questions.
	maxRemembered = 1 << 16
	// knockAfter outlasts the failures of a limiter that refuses with 503, which must be learnt from them.
	knockAfter = 5 * time.Second
)

// failing is a run of failed questions at one host.
type failing struct {
	since time.Time
	ahead int // so many more go before the next knock
}

// knock reports whether a host whose questions fail has now shown that it is up.
func (t *Turn) knock(ctx context.Context) (up bool) {
	run, fails := t.s.failing.Peek(t.job.Host)
	if !fails || run.ahead > 0 || time.Since(run.since) < knockAfter {
		return false
	}
	c := t.begin()
	// The name changes, or the budget would come to blame the account for an outage.
	c.url = fmt.Sprintf("%s%s?did=did:web:probe-%08x.invalid", t.job.Host, getRepoPath, rand.Uint32()) //nolint:gosec // Any will do.
	c.maxBytes = maxErrorBytes
	if resp, err := t.s.do(ctx, c); err == nil {
		discard(resp)
	}
	if c.outcome.IsFailure() {
		// By chance, or all that a limiter lets through might be knocks.
		run.ahead = 1 + rand.IntN(2) //nolint:gosec // Any will do.
		t.s.failing.Add(t.job.Host, run)
	}
	return c.outcome >= budget.Succeeded
}

// noteQuestion takes what became of a getRepoStatus.
func (s *Service) noteQuestion(host string, outcome budget.Outcome) {
	if outcome.IsFailure() {
		run, _ := s.failing.Peek(host)
		s.failing.Add(host, failing{since: cmp.Or(run.since, time.Now()), ahead: max(run.ahead-1, 0)})
	} else if outcome >= budget.Succeeded {
		s.failing.Remove(host)
	}
}
