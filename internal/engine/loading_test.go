package engine

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/sim"
)

// A consumer that is added under a first load makes that start again, from the same download.
func TestALoadThatStartsAgainStillKeepsItsCommits(t *testing.T) {
	building, resume := make(chan struct{}, 2), make(chan struct{})
	w := newWorld(t, small(70, 1), func(c *Config) {
		c.Apps = append(c.Apps, app.Config{Name: "slow", App: app.Func(func(ctx context.Context, c *app.Change, _ *app.Batch) error {
			if c.Kind == app.Snapshot {
				building <- struct{}{}
				select {
				case <-resume:
				case <-ctx.Done():
				}
			}
			return ctx.Err()
		})})
	})
	<-building
	require.NoError(t, w.node.AddConsumer(t.Context(), "late", nil))
	resume <- struct{}{}
	<-building
	require.NoError(t, w.net.Inject(sim.Fault{Kind: "commits", Repo: "0"}))
	w.eventually(func() error {
		if w.node.Stats().Buffered == 0 {
			return errors.New("the commit has not been kept")
		}
		return nil
	})
	close(resume)
	w.converge()
	w.audit()
	require.EqualValues(t, 1, w.net.Stats().Exports)
}
