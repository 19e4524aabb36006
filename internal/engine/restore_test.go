package engine

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/query"
)

func TestARestoredMirrorTakesTheListThatItsBackupSaysItHas(t *testing.T) {
	w := newWorld(t, small(15, 3), quiet)
	ctx, list := t.Context(), query.Exclusions{Blocked: []string{w.net.Repo(0).DID()}}
	listed := func() query.Exclusions {
		page, err := w.node.Exclusions(ctx, "", 10)
		require.NoError(t, err)
		return page.Exclusions
	}
	w.start(func(c *Config) { c.Exclusions = list })
	require.NoError(t, w.node.Unhide(ctx, list.Blocked))
	var file bytes.Buffer
	require.NoError(t, w.node.Backups().Write(ctx, &file, nil))
	restored := Config{Dir: t.TempDir(), CacheBytes: w.cfg.CacheBytes, Logger: w.cfg.Logger, Restore: &file}
	require.NoError(t, Restore(ctx, restored))

	w.start(func(c *Config) { c.Dir = restored.Dir })
	require.Equal(t, list, listed())
	require.NoError(t, w.node.Unhide(ctx, list.Blocked))
	w.start()
	require.Zero(t, listed(), "the restored mirror takes it once")
}
