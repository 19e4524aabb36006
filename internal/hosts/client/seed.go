package client

import (
	"net/http"
	"time"

	"github.com/larkfeed/atmirror/internal/hosts/limiter/budget"
)

// noteSeed takes the outcome of a request to the seed. resp is nil if it had no answer.
func (cl *Client) noteSeed(resp *http.Response) {
	if resp != nil && (outcomeOf(resp.StatusCode) == budget.Succeeded || outcomeOf(resp.StatusCode) == budget.Answered) {
		cl.seedFailed.Store(nil)
	} else {
		cl.seedFailed.CompareAndSwap(nil, new(time.Now()))
	}
}

// SeedDownFor is how long the seed has failed or refused every request of this node.
func (cl *Client) SeedDownFor() time.Duration {
	if since := cl.seedFailed.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}
