package engine

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/changelog"
)

func TestTapsIDsRiseWhenAnOlderBackupFollowsAChainOfRestores(t *testing.T) {
	w := newWorld(t, small(68, 2), quiet)
	w.converge()
	nextID := func() uint64 {
		opened, err := w.node.OpenConsumer(t.Context(), 0, changelog.Opening{Name: "tap", Numbered: true})
		require.NoError(t, err)
		return (opened.From.Slot + opened.Consumer.SlotShift + w.node.SlotShift()) * uint64(w.node.Shards())
	}
	nextID()
	backUp := func() []byte {
		var file bytes.Buffer
		require.NoError(t, w.node.Backups().Write(t.Context(), &file, nil))
		return file.Bytes()
	}
	// It returns the shift of the apps' logs, and Tap's next id.
	restore := func(file []byte) (shift, id uint64) {
		require.NoError(t, w.node.Close())
		restored := w.cfg
		restored.Dir, restored.Restore = t.TempDir(), bytes.NewReader(file)
		require.NoError(t, Restore(t.Context(), restored))
		w.start(func(c *Config) { c.Dir = restored.Dir })
		w.converge()
		require.NoError(t, w.node.ResumeConsumer(t.Context(), "tap"))
		return w.node.LogShift(), nextID()
	}
	oldest := backUp()
	restore(oldest)
	usedShift, usedID := restore(backUp())
	shift, id := restore(oldest)
	require.Greater(t, shift, usedShift, "the positions have fallen, and will grow into those that were given out")
	require.Greater(t, id, usedID, "so have the ids")
	require.Less(t, id, uint64(1)<<53)
}
