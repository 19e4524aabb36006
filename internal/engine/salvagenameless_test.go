package engine

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/backup/archive"
	"github.com/larkfeed/atmirror/internal/bucket/membucket"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/cluster"
)

// salvageWithout returns a salvage of the first shard, after the rows under some tags have gone and one row has become unreadable.
func (w *world) salvageWithout(tags, unreadable string) []byte {
	require.NoError(w.t, w.node.Close())
	db := w.openStore(w.cfg.Dir)
	for _, tag := range []byte(tags) {
		require.NoError(w.t, db.DeleteRange([]byte{0, 0, tag}, []byte{0, 0, tag + 1}, pebble.NoSync))
	}
	require.NoError(w.t, errors.Join(db.Set([]byte("\x00\x00"+unreadable), bytes.Repeat([]byte{0xff}, 30), pebble.NoSync), db.Flush(), db.Close()))
	file, _ := w.salvageDirs(w.cfg.Dir)
	return file
}

func (w *world) restoreAndStart(file []byte) {
	restored := Config{Dir: w.t.TempDir(), CacheBytes: w.cfg.CacheBytes, Logger: w.cfg.Logger, Restore: bytes.NewReader(file)}
	restored.Exclusions.Erased = []string{}
	require.NoError(w.t, Restore(w.t.Context(), restored))
	w.start(func(c *Config) { c.Dir = restored.Dir })
}

func TestASalvageThatCannotNameItsReposDisplacesNoBackup(t *testing.T) {
	objects, ctx := new(membucket.Bucket), t.Context()
	folder := &archive.Archive{Bucket: objects, Address: "s3://backups/mirror"}
	w := newWorld(t, sized(35, 12, 5), quiet, oneShard, func(c *Config) { c.Backups.Open = objects.Open })
	w.converge()
	var whole bytes.Buffer
	require.NoError(t, w.node.Backups().Write(ctx, &whole, nil))
	_, err := w.node.Backups().Save(ctx, folder.Address, false)
	require.NoError(t, err)
	w.commitTo(w.repos()[0])
	w.converge()
	salvage := w.salvageWithout("ns", "s"+w.repos()[0].DID())

	_, taken, loss, err := backup.StoreSalvage(ctx, folder, bytes.NewReader(salvage))
	require.NoError(t, err)
	require.Empty(t, taken)
	require.Equal(t, []int{0}, loss.Passed)
	shard := whole.Bytes()[bytes.Index(whole.Bytes(), []byte("atmirror group")) : whole.Len()-50] // up to the index and the sum
	require.True(t, bytes.Contains(combined(t, salvage, whole.Bytes()), shard))

	alone := new(membucket.Bucket)
	_, _, _, err = backup.StoreSalvage(ctx, &archive.Archive{Bucket: alone, Address: folder.Address}, bytes.NewReader(salvage))
	require.NoError(t, err)
	planner := &Node{cluster: w.node.cluster, cfg: Config{Backups: backup.Schedule{To: folder.Address, Open: alone.Open}}}
	_, err = planner.backupFor(ctx, Recovery{}, []cluster.Fork{{}})
	require.ErrorContains(t, err, "a damaged salvage")
	_, err = planner.backupFor(ctx, Recovery{Backup: folder.Address}, []cluster.Fork{{}})
	require.NoError(t, err)

	w.cfg.Chosen, w.cfg.DIDs = true, nil
	w.restoreAndStart(salvage)
	w.eventually(func() error { return unless(!w.node.cluster.Recovered(0).Short(), "the refill goes on") })
	require.Contains(t, w.node.Gaps().Names(), "loss", "an empty mirror calls itself whole")
}

func TestAConsumerWhoseAckASalvageLostCanStartAgain(t *testing.T) {
	w := newWorld(t, sized(36, 4, 5), quiet, oneShard)
	w.converge()
	require.NoError(t, w.node.AddConsumer(t.Context(), "sink", nil))
	w.restoreAndStart(w.salvageWithout("A", "s"+w.repos()[0].DID()))
	_, err := w.node.OpenConsumer(t.Context(), 0, changelog.Opening{Name: "sink", From: changelog.Empty, Replace: true})
	require.NoError(t, err)
}
