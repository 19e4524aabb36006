package visit

import (
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
)

const repos = 5*pageRepos + 1

func didOf(i int) string { return fmt.Sprintf("did:plc:%05d", i) }

func mustShard(t *testing.T) store.View {
	db, err := pebbledb.Open(pebbledb.Options{Dir: "data", FS: vfs.NewMem(), Cache: pebbledb.NewCache(1 << 20), Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	w, b := store.Shard(0).NewWrites(), db.NewBatch()
	for i := range repos {
		w.PutState(didOf(i), new(store.NewState()), new(store.NewState()))
	}
	require.NoError(t, b.SetRepr(w.Repr()))
	require.NoError(t, b.Commit(pebble.NoSync))
	return store.View{Reader: db}
}

func TestAPassGoesOnFromBeforeTheFirstRepoThatWasLeft(t *testing.T) {
	for name, odd := range map[string]func() string{
		"it failed":  func() string { return "it failed" },
		"it is slow": func() string { time.Sleep(time.Hour); return "" },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				view := mustShard(t)
				var saved Place
				var read atomic.Int32
				pass := Pass{
					Wanted:   func() bool { return true },
					Due:      func(*actor.State) bool { read.Add(1); return true },
					Progress: func(at Place) error { saved = at; return nil },
					Do: func(did string) string {
						if time.Sleep(time.Second); did == didOf(2*pageRepos+7) {
							return odd()
						}
						return ""
					},
				}
				_, err := pass.Run(t.Context(), view)
				require.NoError(t, err)
				require.Equal(t, Place{didOf(2*pageRepos - 1), 2 * pageRepos}, saved)

				pass.From = saved
				read.Store(0)
				_, err = pass.Run(t.Context(), view)
				require.NoError(t, err)
				require.EqualValues(t, repos-2*pageRepos, read.Load())
			})
		})
	}
}
