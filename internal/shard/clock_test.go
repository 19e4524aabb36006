package shard

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
)

type dating chan time.Duration

func (d dating) Apply(_ context.Context, c *app.Change, _ *app.Batch) error {
	d <- time.Until(c.Time)
	return nil
}

func TestANodesFirstChangeHasTheServersDate(t *testing.T) {
	for _, off := range []time.Duration{2 * time.Hour, -2 * time.Minute} {
		inALoneShard(t, func(t *testing.T, s *lone) {
			errors := make(dating, 1)
			s.env.Apps[0].App = errors
			s.env.Wall.Machine = func() time.Time { return time.Now().Add(off) }
			s.env.AskingDate.Store(true)
			time.AfterFunc(4*time.Second, func() { s.hearDate(0) })
			s.logSomething()
			require.Less(t, (<-errors).Abs(), 2*time.Second)
		})
	}
}
