package engine

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/shard"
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
		require.NoError(t, w.node.DropConsumer(t.Context(), "tap"))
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

// restoreDiarist restores a backup, and returns the first answer of the diarist's log once the app is complete.
func (w *world) restoreDiarist(backup *bytes.Buffer) (query.LogPage, error) {
	restored := w.cfg
	restored.Dir, restored.Restore = w.t.TempDir(), backup
	require.NoError(w.t, Restore(w.t.Context(), restored))
	w.start(func(c *Config) { c.Dir, c.Apps = restored.Dir, append(c.Apps[:1], diarist(1)) })
	w.eventually(func() error {
		_, err := w.node.Reader("diarist").Sum(w.t.Context(), [][]byte{[]byte("any")})
		return err
	})
	return w.node.Reader("diarist").Log(w.t.Context(), 0, 0, 1, 0)
}

func TestAnAppsPositionsRiseWhenAnOlderBackupSoonFollowsThatOfALongLog(t *testing.T) {
	w := newWorld(t, small(70, 2), quiet, oneShard)
	w.converge()
	grownBy := func(length uint64) *bytes.Buffer {
		require.NoError(t, w.node.withLeader(t.Context(), 0, func(ctx context.Context, l *shard.Leader) error {
			return l.Retention.UpdateConsumers(ctx, func(u changelog.Update, _ *changelog.Consumers) error {
				u.Header.LogFloor = length
				return nil
			})
		}))
		var file bytes.Buffer
		require.NoError(t, w.node.Backups().Write(t.Context(), &file, nil))
		return &file
	}
	older, newer, newest := grownBy(0), grownBy(1<<29), grownBy(1<<40)
	used, err := w.restoreDiarist(newest)
	require.ErrorIs(t, err, query.ErrLoading, "the date takes an hour to pass a terabyte")
	require.Zero(t, used)

	used, err = w.restoreDiarist(newer)
	w.eventually(func() error {
		if err != nil {
			used, err = w.node.Reader("diarist").Log(t.Context(), 0, 0, 1, 0)
		}
		return err
	})
	page, err := w.restoreDiarist(older)
	require.NoError(t, err)
	require.Greater(t, page.After, used.Head, "the positions have fallen, and may grow into those that were given out")
}

func TestNoLaterRestoreReachesThePositionsOfAnotherVersionOfAnApp(t *testing.T) {
	w := newWorld(t, small(71, 2), quiet)
	w.converge()
	var file bytes.Buffer
	require.NoError(t, w.node.Backups().Write(t.Context(), &file, nil))
	_, err := w.restoreDiarist(&file)
	require.NoError(t, err)
	in2111 := uint64(time.Date(2111, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli()) * logsPace
	positions := logPositions{w.node, time.Now}
	require.Greater(t, positions.Shift(0, 1), in2111)
	require.NoError(t, positions.Await(t.Context(), 0, positions.Shift(0, 1)+1), "that version's log cannot be read")
	require.InDelta(t, time.Now().UnixMilli(), positions.Shift(0, 0)/logsPace, float64(time.Hour.Milliseconds()), "the positions are not those of the date")
}
