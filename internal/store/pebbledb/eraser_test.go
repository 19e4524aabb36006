package pebbledb

import (
	"bytes"
	"crypto/rand"
	"io"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

func TestAPassTakesDeletedValuesOffTheDisk(t *testing.T) {
	t.Parallel()
	fs, eraser := vfs.NewMem(), new(Eraser)
	db, err := Open(Options{Dir: "data", FS: fs, Eraser: eraser, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer db.Close()
	filesWith := func(value []byte) (n int) {
		names, err := fs.List("data")
		require.NoError(t, err)
		for _, name := range names {
			if f, err := fs.Open("data/" + name); err == nil {
				if content, _ := io.ReadAll(f); bytes.Contains(content, value) {
					n++
				}
				require.NoError(t, f.Close())
			}
		}
		return n
	}
	// Each shard has its own tables, so there are several steps. One value in fifty goes, which is too little
	// for Pebble to act on. Small ones are in tables and large ones in blob files.
	values := map[string][]byte{}
	var gone []kv.Key
	for s := range uint16(2*eraseTables + 1) {
		for i := range uint64(100) {
			k, value := kv.AppendPrefix(nil, s, kv.TagPack).U64(i), make([]byte, 100+i%2*2000)
			rand.Read(value)
			require.NoError(t, db.Set(k, value, pebble.NoSync))
			if values[string(k)] = value; i == 50 || i == 51 {
				gone = append(gone, k)
			}
		}
		compact := func() {
			require.NoError(t, db.Compact(t.Context(), kv.AppendPrefix(nil, s, 0), kv.AppendPrefix(nil, s, 0xff), false))
		}
		compact()
		backup := db.NewSnapshot()
		for _, k := range gone[len(gone)-2:] {
			require.NoError(t, db.Delete(k, pebble.NoSync))
		}
		compact()
		require.NoError(t, backup.Close())
		compact()
	}
	require.Positive(t, filesWith(values[string(gone[0])]))
	require.Positive(t, filesWith(values[string(gone[1])]))

	pass := func(now actor.Time) (steps int) {
		for ; ; steps++ {
			worked, err := eraser.Step(t.Context(), db, now, EraseEvery)
			if require.NoError(t, err); !worked {
				return steps
			}
		}
	}
	now := actor.At(time.Now())
	require.Zero(t, pass(now))
	require.Zero(t, pass(now.Add(EraseEvery-time.Hour)))
	require.Greater(t, pass(now.Add(EraseEvery)), 3)
	for _, k := range gone {
		require.Eventually(t, func() bool { return filesWith(values[string(k)]) == 0 }, time.Minute, time.Millisecond)
		delete(values, string(k))
	}
	for k, want := range values {
		have, err := kv.CopyOf(db, []byte(k))
		require.NoError(t, err)
		require.Equal(t, want, have)
	}
}

// Nothing can be written between the first and the last key of such a table.
func TestAPassRewritesATableOfOneKey(t *testing.T) {
	t.Parallel()
	o := image{}.mount(t)
	o.Eraser = new(Eraser)
	db, err := Open(o)
	require.NoError(t, err)
	defer db.Close()
	s, kept, gone := uint16(0), make([]byte, 2000), make([]byte, 2000)
	rand.Read(kept)
	rand.Read(gone)
	compact := func() {
		require.NoError(t, db.Compact(t.Context(), kv.AppendPrefix(nil, s, 0), kv.AppendPrefix(nil, s, 0xff), false))
	}
	require.NoError(t, db.Set(imageKey(1), kept, pebble.NoSync))
	require.NoError(t, db.Set(imageKey(2), gone, pebble.NoSync))
	compact()
	require.NoError(t, db.Delete(imageKey(2), pebble.NoSync))
	compact()

	require.NoError(t, o.Eraser.BeginWipe(t.Context(), db, Wipes{}))
	for worked := true; worked; {
		worked, err = o.Eraser.Step(t.Context(), db, actor.At(time.Now()), EraseEvery)
		require.NoError(t, err)
	}
	require.NoError(t, o.Eraser.AwaitPass(t.Context(), db, ReadWipes(db), unhurried))
	have, err := kv.CopyOf(db, imageKey(1))
	require.NoError(t, err)
	require.Equal(t, kept, have)
}

func TestAPassThatLeftFilesOutIsReportedUntilOneIsWhole(t *testing.T) {
	t.Parallel()
	o, broken := image{}.mount(t), new(atomic.Bool)
	o.Eraser, o.FS = new(Eraser), errorfs.Wrap(o.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, blobSuffix) && broken.Load() {
			return syscall.EIO
		}
		return nil
	}))
	db, err := Open(o)
	require.NoError(t, err)
	defer db.Close()
	fillTwice(t, db, 10, 4000)
	now := actor.At(time.Now())
	passAfter := func(wait time.Duration) {
		now = now.Add(wait)
		for worked := true; worked; {
			worked, _ = o.Eraser.Step(t.Context(), db, now, EraseEvery)
		}
	}
	passAfter(0)
	broken.Store(true)
	passAfter(EraseEvery)
	require.True(t, o.Eraser.Failed())
	restarted := new(Eraser)
	restarted.Resume(db)
	require.True(t, restarted.Failed())
	broken.Store(false)
	passAfter(failedEvery)
	require.False(t, o.Eraser.Failed())
}
