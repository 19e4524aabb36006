package engine

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
)

// Tap's ids are a shard's slots plus the shift. See journal/bugs/tap-ids-after-a-chain-of-restores.md.
func TestTapsIDsRiseWhenAnOlderBackupFollowsAChainOfRestores(t *testing.T) {
	testenv.ExpectFailure(t, func(t *testing.T) {
		w := newWorld(t, small(68, 2), quiet)
		w.converge()
		backUp := func() []byte {
			var file bytes.Buffer
			require.NoError(t, w.node.Backups().Write(t.Context(), &file, nil))
			return file.Bytes()
		}
		restore := func(file []byte) (shift uint64) {
			require.NoError(t, w.node.Close())
			restored := w.cfg
			restored.Dir, restored.Restore = t.TempDir(), bytes.NewReader(file)
			require.NoError(t, Restore(t.Context(), restored))
			w.start(func(c *Config) { c.Dir = restored.Dir })
			w.converge()
			return w.node.LogShift()
		}
		oldest := backUp()
		restore(oldest)
		used := restore(backUp())
		require.Greater(t, restore(oldest), used, "the ids have fallen, and will grow into those that were given out")
	})
}
