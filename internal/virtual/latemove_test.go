package virtual

import (
	"context"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/testenv"
)

func TestAMoveThatShowsLateCostsNoPrivateKey(t *testing.T) {
	t.Parallel()
	out, err := play(t.Context(), os.Args[0], "TestLateMoveChild", 0, t.TempDir())
	require.NoError(t, err, "%s", out)
}

func TestLateMoveChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		m := newMirror(ctx, t)
		defer m.close()
		p := m.people[0]
		var lacked atomic.Int32
		m.cfg.Apps = []app.Config{{Name: "keeper", Version: 1, App: app.Func(func(_ context.Context, c *app.Change, b *app.Batch) error {
			if c.DID == p.DID && c.Kind == app.Snapshot && b.Get([]byte("k")) == nil {
				lacked.Add(1)
				b.Put([]byte("k"), []byte("kept"))
			}
			return nil
		})}}
		m.load()
		require.EqualValues(t, 1, lacked.Load())
		m.with(func() { m.setStatus(p, deleted) })
		time.Sleep(6 * time.Minute)
		m.with(func() {
			p.status = ""
			m.move(p, deleted)
		})
		m.converge()
		testenv.ExpectFailure(t, func(t assert.TestingT) { assert.EqualValues(t, 1, lacked.Load()) })
	})
}
