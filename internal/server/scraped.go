package server

import (
	"context"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// A survey of the cluster serves scrapes for a second for each node beyond fewNodes. Every node is scraped,
	// and every survey asks every node, so the cluster then makes about one a second however large it is.
	fewNodes     = 3
	maxSurveyAge = time.Minute
)

// scrapedStatus shares surveys of the cluster among the scrapes of a node's metrics.
type scrapedStatus struct {
	flight singleflight.Group // guards the rest
	status *Status
	until  time.Time
}

func (c *scrapedStatus) get(survey func(context.Context) *Status) *Status {
	status, _, _ := c.flight.Do("", func() (any, error) {
		if !time.Now().Before(c.until) {
			c.status = survey(context.Background())
			c.until = time.Now().Add(min(time.Duration(len(c.status.Nodes)-fewNodes)*time.Second, maxSurveyAge))
		}
		return c.status, nil
	})
	return status.(*Status)
}
