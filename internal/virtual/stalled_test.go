package virtual

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
)

func TestAHostsDeletionIsConfirmedWhileAnEarlierPurgeIsStalled(t *testing.T) {
	t.Parallel()
	out, err := play(t.Context(), os.Args[0], "TestStalledPurgeChild", 0, t.TempDir())
	require.NoError(t, err, "%s", out)
}

func TestStalledPurgeChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		m := newMirror(ctx, t)
		defer m.close()
		stall, release := context.WithCancel(ctx)
		defer release()
		m.cfg.Apps = []app.Config{{Name: "slow", Version: 1, App: app.Func(func(_ context.Context, c *app.Change, _ *app.Batch) error {
			if c.Kind == app.Purge {
				<-stall.Done()
			}
			return nil
		})}}
		m.load()
		p := m.people[0]
		m.track(p, false)
		time.Sleep(time.Second)
		m.track(p, true)
		m.with(func() { m.setStatus(p, deleted) })
		time.Sleep(10 * time.Minute)
		stalled := m.info(p)
		require.True(t, stalled.Loaded && !stalled.Active, "it must be hidden, and not yet purged")
		release()
		time.Sleep(time.Minute)
		require.NoError(t, m.wrongs())
		require.Equal(t, deleted, stalled.Status, "the deletion was confirmed only after the stall")
	})
}
