package engine

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/testenv"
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

func TestAnAppsPositionsRiseWhenAnOlderBackupSoonFollowsThatOfALongLog(t *testing.T) {
	testenv.ExpectFailure(t, func(t *testing.T) {
		w := newWorld(t, small(70, 2), quiet, oneShard)
		w.converge()
		var older, newer bytes.Buffer
		require.NoError(t, w.node.Backups().Write(t.Context(), &older, nil))
		require.NoError(t, w.node.withLeader(t.Context(), 0, func(ctx context.Context, l *shard.Leader) error {
			return l.UpdateConsumers(ctx, func(u changelog.Update, _ *changelog.Consumers) error {
				u.Header.LogFloor = 1 << 40 // as if a log had grown by a terabyte
				return nil
			})
		}))
		require.NoError(t, w.node.Backups().Write(t.Context(), &newer, nil))
		headAfter := func(backup *bytes.Buffer) (head uint64) {
			restored := w.cfg
			restored.Dir, restored.Restore = t.TempDir(), backup
			require.NoError(t, Restore(t.Context(), restored))
			w.start(func(c *Config) { c.Dir, c.Apps = restored.Dir, append(c.Apps[:1], diarist(1)) })
			w.eventually(func() error {
				page, err := w.node.Reader("diarist").Log(t.Context(), 0, 0, 1, 0)
				head = page.Head
				return err
			})
			return head
		}
		used := headAfter(&newer)
		require.Greater(t, headAfter(&older), used, "the positions have fallen, and may grow into those that were given out")
	})
}
