package client

import (
	"context"
	"net/http"
	"time"

	"github.com/larkfeed/atmirror/internal/hosts/client/slots"
	"github.com/larkfeed/atmirror/internal/hosts/limiter/budget"
)

// GetOwnerless asks a server that the operator named while no owner can give a permit for it.
// The caller must be the only one in the cluster to do so, and must keep the pause before it asks again.
func (cl *Client) GetOwnerless(ctx context.Context, target string) (_ *http.Response, pause time.Duration, _ error) {
	const usual, refused = time.Second, time.Minute
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, target, nil)
	if err != nil {
		return nil, usual, err
	}
	req.Header.Set("User-Agent", cl.UserAgent())
	slot, err := cl.slots.named.Take(ctx, req.Host, 0)
	if err != nil {
		return nil, usual, err
	}
	slot.Sent()
	resp, err := cl.guard.Do(req.WithContext(slot.Begin(ctx, timeouts{}.patience(budget.Terms{}))), true, maxExportBytes)
	if err != nil {
		slot.Release()
		return nil, usual, err
	}
	resp.Body = slot.Replied(resp.Body, 0, func(slots.Timing, error) {})
	if resp.StatusCode == http.StatusTooManyRequests {
		return resp, max(refused, PauseAskedBy(resp)), nil
	}
	return resp, max(usual, PauseAskedBy(resp)), nil
}

// PauseAskedBy returns the Retry-After of a failure. resp may be nil.
func PauseAskedBy(resp *http.Response) time.Duration {
	if resp == nil || resp.StatusCode < http.StatusBadRequest {
		return 0
	}
	return budget.ParseHeaders(resp.Header, time.Now()).RetryAfter
}
