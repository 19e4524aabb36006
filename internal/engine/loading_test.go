package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/sim"
)

// Consumers come and go under a first load, which runs once and keeps the commits that arrive meanwhile.
func TestALoadOutlastsConsumersThatComeAndGo(t *testing.T) {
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
	for range 3 {
		require.NoError(t, w.node.AddConsumer(t.Context(), "late", nil))
		require.NoError(t, w.node.DropConsumer(t.Context(), "late"))
	}
	require.NoError(t, w.node.AddConsumer(t.Context(), "late", nil))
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
	require.Empty(t, building, "the load started again")
	repo := w.net.Repo(0)
	require.Equal(t, truth(t, repo, atp.Rev(repo.State().Rev)), w.consume("late")[repo.DID()])
}

// The load is called off after its app has run, just before it waits for room for its rows.
func TestALargeLoadCanBeCalledOff(t *testing.T) {
	entered := make(chan struct{})
	var first sync.Once
	w := newWorld(t, sized(71, 1, 5000), func(c *Config) {
		c.Apps = append(c.Apps, app.Config{Name: "slow", App: app.Func(func(ctx context.Context, _ *app.Change, _ *app.Batch) error {
			first.Do(func() {
				close(entered)
				<-ctx.Done()
			})
			return nil
		})})
	})
	<-entered
	for _, kind := range []string{"deactivate", "activate"} {
		require.NoError(t, w.net.Inject(sim.Fault{Kind: kind, Repo: "0"}))
		w.converge()
	}
	w.audit()
}

func TestNoChangePassesTheSizeOfAnEntry(t *testing.T) {
	network := small(72, 1)
	item := make([]byte, app.MaxValueBytes)
	w := newWorld(t, network, func(c *Config) {
		for i := range replica.MaxEntryBytes/len(item) + 1 {
			c.Apps = append(c.Apps, app.Config{Name: fmt.Sprint("wordy", i), App: app.Func(func(_ context.Context, c *app.Change, b *app.Batch) error {
				if c.Kind == app.Snapshot {
					b.Append(item)
				}
				return nil
			})})
		}
	})
	w.converge()
	page, err := w.node.Reader("wordy9").Log(t.Context(), w.node.cluster.ShardOf(w.net.Repo(0).DID()), 0, 1, 0)
	require.NoError(t, err)
	require.Len(t, page.Items, 1)
	require.Len(t, page.Items[0].Data, len(item))
	require.False(t, page.Items[0].More)
}

func TestADropOutlivesItsCaller(t *testing.T) {
	w := newWorld(t, small(73, 10))
	require.NoError(t, w.node.AddConsumer(t.Context(), "brief", nil))
	gone, hangUp := context.WithCancel(t.Context())
	hangUp()
	require.ErrorIs(t, w.node.DropConsumer(gone, "brief"), context.Canceled)
	w.eventually(func() error {
		consumers, err := w.node.Consumers(t.Context())
		return cmp.Or(err, unless(len(consumers) == 0, "it is still there"))
	})
}
