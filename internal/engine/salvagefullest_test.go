package engine

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/backup/archive"
	"github.com/larkfeed/atmirror/internal/bucket/membucket"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
)

func (w *world) openStore(dir string) *pebble.DB {
	db, err := pebbledb.Open(pebbledb.Options{Dir: dir + "/data", Cache: pebbledb.NewCache(w.cfg.CacheBytes), Logger: w.cfg.Logger})
	require.NoError(w.t, err)
	return db
}

// salvageWithoutStateOf stops the node, which has one shard.
func (w *world) salvageWithoutStateOf(did string) []byte {
	require.NoError(w.t, w.node.Close())
	db := w.openStore(w.cfg.Dir)
	require.NoError(w.t, errors.Join(db.Set([]byte("\x00\x00s"+did), bytes.Repeat([]byte{0xff}, 30), pebble.NoSync), db.Flush(), db.Close()))
	file, loss := w.salvageDirs(w.cfg.Dir)
	require.Equal(w.t, []string{did}, loss.FirstForgotten, "%+v", loss)
	return file
}

func TestASalvageThatLacksReposDoesNotDisplaceABackupThatHasThem(t *testing.T) {
	folder := &archive.Archive{Address: "s3://backups/mirror"}
	w := newWorld(t, sized(29, 12, 5), quiet, oneShard, func(c *Config) {
		objects := new(membucket.Bucket)
		folder.Bucket, c.Backups.Open = objects, objects.Open
	})
	w.converge()
	var whole bytes.Buffer
	require.NoError(t, w.node.Backups().Write(t.Context(), &whole, nil))
	_, err := w.node.Backups().Save(t.Context(), folder.Address, false)
	require.NoError(t, err)
	_, err = w.node.calls.tickLog.Call(t.Context(), 0, none{}) // The salvage is the later one.
	require.NoError(t, err)
	salvage := w.salvageWithoutStateOf(w.repos()[0].DID())

	shard := whole.Bytes()[bytes.Index(whole.Bytes(), []byte("atmirror group")) : whole.Len()-50] // up to the index and the sum
	require.True(t, bytes.Contains(combined(t, salvage, whole.Bytes()), shard))
	_, taken, loss, err := backup.StoreSalvage(t.Context(), folder, bytes.NewReader(salvage))
	require.NoError(t, err)
	require.Empty(t, taken)
	require.Empty(t, loss.Apps)
}

func TestASalvagedRepoWhoseStateIsLostIsFetchedAgain(t *testing.T) {
	for _, status := range []string{"", actor.Deactivated} {
		t.Run(status, func(t *testing.T) {
			w := newWorld(t, sized(30, 12, 5), quiet, oneShard)
			w.converge()
			w.commitTo(w.repos()[0])
			if w.converge(); status != "" {
				w.cause("deactivate", 0)
				w.settlesAs(0, status)
			}
			w.restoreAndStart(w.salvageWithoutStateOf(w.repos()[0].DID()))
			if status != "" {
				w.settlesAs(0, status)
				w.cause("activate", 0)
			}
			w.converge()
			w.eventually(w.countsAddUp)
		})
	}
}
