package engine

import (
	"bytes"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/backup/archive"
	"github.com/larkfeed/atmirror/internal/bucket/membucket"
	"github.com/larkfeed/atmirror/internal/store"
)

func TestABackupFillsTheHolesOfALaterSalvage(t *testing.T) {
	for _, erased := range []bool{false, true} {
		t.Run(strconv.FormatBool(erased), func(t *testing.T) {
			objects, ctx := new(membucket.Bucket), t.Context()
			folder := &archive.Archive{Bucket: objects, Address: "s3://backups/mirror"}
			w := newWorld(t, sized(31, 12, 5), quiet, oneShard, func(c *Config) { c.Backups.Open = objects.Open })
			w.converge()
			var whole bytes.Buffer
			require.NoError(t, w.node.Backups().Write(ctx, &whole, nil))
			_, err := w.node.Backups().Save(ctx, folder.Address, false)
			require.NoError(t, err)
			did, other := w.repos()[0].DID(), []string{w.repos()[1].DID()}
			require.NoError(t, w.node.Untrack(ctx, other))
			if erased {
				require.NoError(t, w.node.Erase(ctx, []string{did}))
				require.NoError(t, w.node.HurryErasures(ctx, []string{did}))
				// Until then, the Raft log may hold a later state that mends the damage.
				require.Eventually(t, func() bool { report, _ := w.node.Erasures().Report(ctx, did); return report.Done }, time.Minute, 20*time.Millisecond)
			}
			salvage := w.salvageWithoutStateOf(did)
			_, taken, _, err := backup.StoreSalvage(ctx, folder, bytes.NewReader(salvage))
			require.NoError(t, err)
			require.Len(t, taken, 1)

			var dir string
			for _, from := range []Config{{Restore: bytes.NewReader(combined(t, salvage, whole.Bytes()))}, {RestoreFrom: folder.Address}} {
				dir = t.TempDir()
				from.Dir, from.CacheBytes, from.Logger, from.Backups = dir, w.cfg.CacheBytes, w.cfg.Logger, w.cfg.Backups
				require.NoError(t, Restore(ctx, from))
				db := w.openStore(dir)
				view := store.View{Reader: db}
				state, err := view.State(did)
				require.NoError(t, err)
				if require.Equal(t, !erased, state.Loaded()); !erased {
					for _, err := range view.Checked(&state) {
						require.NoError(t, err)
					}
				}
				require.NoError(t, db.Close())
			}
			w.start(func(c *Config) { c.Dir = dir })
			require.Equal(t, other, w.excluded().Untracked)
			if !erased {
				require.NoError(t, w.node.Track(ctx, other))
				w.converge()
				w.eventually(w.countsAddUp)
			}
		})
	}
}
