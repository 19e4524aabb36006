package hosts

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/larkfeed/atmirror/internal/hosts/budget"
)

// A host whose getRepoStatus alone fails looks down to a queue of questions, and each probe would go to the next of them.
// So after a question has failed, the next one knocks first: it asks getRepo, which repairs need, for an account that nobody has.
// If the host answers, that question's failure is not held against it. If not, knocks and questions take turns as probes.

// maxRemembered is of how many hosts a node remembers how they take questions.
const maxRemembered = 1 << 16

// knock reports whether a host whose latest question has failed has now shown that it is up.
func (t *Turn) knock(ctx context.Context) (up bool) {
	if ahead, failed := t.s.knocks.Peek(t.job.Host); !failed || ahead > 0 {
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
		t.s.knocks.Add(t.job.Host, 1+rand.IntN(2)) //nolint:gosec // Any will do.
	}
	return c.outcome >= budget.Succeeded
}

// noteQuestion takes what became of a getRepoStatus.
func (s *Service) noteQuestion(host string, outcome budget.Outcome) {
	if outcome.IsFailure() {
		ahead, _ := s.knocks.Peek(host)
		s.knocks.Add(host, max(ahead-1, 0))
	} else if outcome >= budget.Succeeded {
		s.knocks.Remove(host)
	}
}
