package server

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

// surveyGap, for each node beyond fewNodes, is the least time between the starts of two surveys.
const surveyGap = 25 * time.Millisecond

// surveys lets the callers of /v1/status share one. It begins after each of them has come, so it shows all that they have done.
type surveys struct {
	flight singleflight.Group // has the one that has yet to begin

	mu    sync.Mutex
	began time.Time
	nodes int // as the last one found
}

func (c *surveys) join(survey func(context.Context) *Status) *Status {
	status, _, _ := c.flight.Do("", func() (any, error) {
		time.Sleep(time.Until(c.book()))
		c.flight.Forget("")
		status := survey(context.Background())
		c.mu.Lock()
		defer c.mu.Unlock()
		c.nodes = len(status.Nodes)
		return status, nil
	})
	return status.(*Status)
}

// book returns when the next survey begins.
func (c *surveys) book() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.began = c.began.Add(time.Duration(c.nodes-fewNodes) * surveyGap); c.began.Before(time.Now()) {
		c.began = time.Now()
	}
	return c.began
}
