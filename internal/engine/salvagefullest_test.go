package engine

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/backup/archive"
	"github.com/larkfeed/atmirror/internal/bucket/membucket"
	"github.com/larkfeed/atmirror/internal/store"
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

func TestARepoWhoseStateIsLostKeepsTheRevisionThatTheLogHas(t *testing.T) {
	network := sized(30, 12, 5)
	network.Traffic = traffic(500, time.Second/10)
	w := newWorld(t, network, quiet, oneShard)
	w.converge()
	require.NoError(t, w.net.Play(t.Context()))
	w.converge()
	did := w.repos()[0].DID()
	restored := Config{Dir: t.TempDir(), CacheBytes: w.cfg.CacheBytes, Logger: w.cfg.Logger, Restore: bytes.NewReader(w.salvageWithoutStateOf(did))}
	require.NoError(t, Restore(t.Context(), restored))
	db := w.openStore(restored.Dir)
	state, err := store.View{Reader: db}.State(did)
	require.NoError(t, errors.Join(err, db.Close()))
	require.Equal(t, w.trueRevs()[did], state.Rev, "an older export would be admitted")
	w.start(func(c *Config) { c.Dir = restored.Dir })
	w.converge()
	w.eventually(w.countsAddUp)
}
