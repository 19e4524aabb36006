package engine

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
)

func TestAFetchOutwaitsAReplay(t *testing.T) {
	w := newWorld(t, small(72, 1))
	w.converge()
	begun, resume := make(chan struct{}, 1), make(chan struct{})
	w.start(func(c *Config) {
		c.Apps = append(c.Apps, app.Config{Name: "new", App: app.Func(func(ctx context.Context, c *app.Change, _ *app.Batch) error {
			if c.Kind == app.Snapshot {
				begun <- struct{}{}
				select {
				case <-resume:
				case <-ctx.Done():
				}
			}
			return ctx.Err()
		})})
	})
	<-begun
	require.NoError(t, w.node.Resync(t.Context(), w.net.Repo(0).DID()))
	w.eventually(func() error {
		if w.net.Stats().Exports < 2 {
			return errors.New("the host has not been asked")
		}
		return nil
	})
	time.Sleep(200 * time.Millisecond) // If that is too short for them to meet, the test only proves less.
	require.Zero(t, w.node.Stats().Failures)
	close(resume)
	w.eventually(func() error {
		_, err := w.node.Reader("new").Sum(t.Context(), [][]byte{{0}})
		return err
	})
	w.audit()
}
