package pebbledb

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

func TestAWipeWaitsForReadersAndLeavesNoKeyOrValue(t *testing.T) {
	t.Parallel()
	fs, eraser, ctx := vfs.NewMem(), new(Eraser), t.Context()
	db, err := Open(Options{Dir: "data", FS: fs, Eraser: eraser, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer db.Close()
	filesWith := func(text string) (found []string) {
		names, err := fs.List("data")
		require.NoError(t, err)
		for _, name := range names {
			if f, err := fs.Open("data/" + name); err == nil {
				if content, _ := io.ReadAll(f); bytes.Contains(content, []byte(text)) {
					found = append(found, name)
				}
				require.NoError(t, f.Close())
			}
		}
		return found
	}
	random := func() []byte {
		b := make([]byte, 2000)
		rand.Read(b)
		return b
	}
	for i := range uint64(50) {
		require.NoError(t, db.Set(kv.AppendPrefix(nil, 0, kv.TagPack).U64(i), random(), pebble.NoSync))
	}
	// The key is its table's last, so the manifest has it too.
	word, value := rand.Text(), random()
	k := kv.AppendPrefix(nil, 0, kv.TagOpened).Str(word)
	require.NoError(t, db.Set(k, value, pebble.NoSync))
	require.NoError(t, db.Flush())
	require.True(t, slices.ContainsFunc(filesWith(word), func(name string) bool { return name[0] == 'M' }))
	backup := db.NewSnapshot()
	export, err := db.NewIter(nil)
	require.NoError(t, err)
	require.NoError(t, db.Delete(k, pebble.NoSync))

	briefly := func() context.Context {
		ctx, cancel := context.WithTimeout(ctx, 2*wipePoll)
		t.Cleanup(cancel)
		return ctx
	}
	require.ErrorIs(t, eraser.BeginWipe(briefly(), db, Wipes{}), context.DeadlineExceeded)
	require.NoError(t, backup.Close())
	require.NoError(t, eraser.BeginWipe(ctx, db, Wipes{}))
	for worked := true; worked; {
		worked, err = eraser.Step(ctx, db, actor.At(time.Now()), EraseEvery)
		require.NoError(t, err)
	}
	require.ErrorIs(t, eraser.AwaitPass(briefly(), db, ReadWipes(db), unhurried), context.DeadlineExceeded)
	require.NoError(t, export.Close())
	require.NoError(t, eraser.AwaitPass(ctx, db, ReadWipes(db), unhurried))
	require.Empty(t, filesWith(string(value)))
	require.NoError(t, eraser.RenewManifest(ctx, db))
	require.Empty(t, filesWith(word))
}

func unhurried(context.Context) context.CancelFunc { return func() {} }
