package pebbledb

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/sched"
)

func TestATableGoesToTheDiskInPieces(t *testing.T) {
	path := filepath.Join(t.TempDir(), "run")
	f, err := TakingTurns(vfs.Default, sched.New(), sched.Merge).Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	part := bytes.Repeat([]byte("abc"), sched.PieceBytes/2)
	for range 3 {
		_, err := f.Write(part)
		require.NoError(t, err)
	}
	require.NoError(t, f.Sync())
	require.EqualValues(t, 3*len(part), f.(*turnsFile).sent)
	got, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Equal(bytes.Repeat(part, 3), got))

	// The kernel reports a lost write only once, so a piece's failure must fail the sync.
	f.(*turnsFile).err = os.ErrInvalid
	require.ErrorIs(t, f.Sync(), os.ErrInvalid)
	require.ErrorIs(t, f.Close(), os.ErrInvalid)
}

func TestAFlushWaitsForNoTurnAtTheDisk(t *testing.T) {
	s, taken, done := sched.New(), make(chan struct{}), make(chan struct{})
	defer close(done)
	go func() {
		_ = s.WriteBack(sched.Merge, 1<<30, func() error {
			close(taken)
			<-done
			return nil
		})
	}()
	<-taken
	db, err := Open(Options{Dir: t.TempDir(), Logger: slog.Default(), Sched: s})
	require.NoError(t, err)
	require.NoError(t, db.Set([]byte("key"), nil, pebble.NoSync))
	flushed, err := db.AsyncFlush()
	require.NoError(t, err)
	select {
	case <-flushed:
	case <-time.After(time.Minute):
		require.FailNow(t, "the flush waits")
	}
	require.NoError(t, db.Close())
}
