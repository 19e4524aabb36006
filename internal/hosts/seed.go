package hosts

import (
	"net/http"
	"time"

	"github.com/larkfeed/atmirror/internal/hosts/budget"
)

// noteSeed takes the outcome of a request to the seed. resp is nil if it had no answer.
func (s *Service) noteSeed(resp *http.Response) {
	if resp != nil && (outcomeOf(resp.StatusCode) == budget.Succeeded || outcomeOf(resp.StatusCode) == budget.Answered) {
		s.seedFailed.Store(nil)
	} else {
		s.seedFailed.CompareAndSwap(nil, new(time.Now()))
	}
}

// SeedDownFor is how long the seed has failed or refused every request of this node.
func (s *Service) SeedDownFor() time.Duration {
	if since := s.seedFailed.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}
