package engine

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store/bulk"
	"github.com/larkfeed/atmirror/internal/version"
)

// packsAndStages returns the node's large values: those in bulk files, and those in Pebble's.
func (w *world) packsAndStages() (filed, inline int) {
	it, err := w.node.db.NewIter(nil)
	require.NoError(w.t, err)
	defer it.Close()
	for ok := it.First(); ok; ok = it.Next() {
		if _, is := bulk.RefOf(it.Key(), it.Value()); is {
			filed++
		} else if bulk.Wants(it.Key(), it.Value()) {
			inline++
		}
	}
	return filed, inline
}

// The last release must be able to take the directory back until the version is raised.
func TestPacksGoIntoFilesOnlyFromVersion8(t *testing.T) {
	w := newWorld(t, sized(61, 4, 3000), quiet, oneShard, atVersion(version.Seventh))
	w.sound()
	w.start(atVersion(version.Newest))
	filed, inline := w.packsAndStages()
	require.Zero(t, filed+int(bulk.Of(w.node.db).DiskBytes()))
	require.Positive(t, inline)

	w.eventually(func() error {
		_, err := w.node.cluster.RaiseVersion(t.Context())
		return err
	})
	again := w.net.Repo(0).DID()
	require.NoError(t, w.node.Untrack(t.Context(), []string{again}))
	w.eventually(func() error { s := w.storedState(again); return unless(!s.Loaded(), "it has not been purged") })
	require.NoError(t, w.node.Track(t.Context(), []string{again}))
	w.eventually(func() error { s := w.storedState(again); return unless(s.Loaded(), "it has not been loaded again") })
	w.sound()
	filed, inline = w.packsAndStages()
	require.Positive(t, filed)
	require.Positive(t, inline, "the older packs stay where they are")

	var backup bytes.Buffer
	require.NoError(t, w.node.Backups().Write(t.Context(), &backup, nil))
	restored := Config{Dir: t.TempDir(), CacheBytes: w.cfg.CacheBytes, Logger: w.cfg.Logger, Restore: &backup}
	require.NoError(t, Restore(t.Context(), restored))
	w.start(func(c *Config) { c.Dir = restored.Dir })
	w.sound()
	filed, inline = w.packsAndStages()
	require.Positive(t, filed)
	require.Zero(t, inline)
}

// No commit comes, so the log's entries keep naming the one file that has all the packs.
func TestPurgedPacksLeaveAQuietClustersFiles(t *testing.T) {
	for name, every := range map[string]time.Duration{"by an erasure": 0, "by a pass": 200 * time.Millisecond} {
		runHeavy(t, name, func(t *testing.T) {
			w := newWorld(t, sized(62, 4, 3000), quiet, oneShard, func(c *Config) { c.EraseEvery = every })
			nodes := w.trio()
			gone := w.net.Repo(0).DID()
			for _, node := range nodes {
				node.sound()
			}
			var packs [][]byte
			prefix := w.node.local(0).Shard.Key('p').U64(w.storedState(gone).Copy)
			w.eachRow(func(k, value []byte) {
				if bytes.HasPrefix(k, prefix) && bulk.Wants(k, value) {
					packs = append(packs, bytes.Clone(value))
				}
			})
			onDisk := func(node *world) bool {
				paths, err := filepath.Glob(filepath.Join(node.cfg.Dir, "data", "*.packs"))
				require.NoError(t, err)
				return slices.ContainsFunc(paths, func(path string) bool {
					content, _ := os.ReadFile(path) // It may have been deleted since.
					return slices.ContainsFunc(packs, func(pack []byte) bool { return bytes.Contains(content, pack) })
				})
			}
			for _, node := range nodes {
				require.True(t, onDisk(node))
			}
			if every == 0 {
				w.eraseFromDisk(gone)
				require.False(t, slices.ContainsFunc(nodes, onDisk))
			} else {
				require.NoError(t, w.node.Untrack(t.Context(), []string{gone}))
				w.eventually(func() error { return unless(!slices.ContainsFunc(nodes, onDisk), "a pack is still in a file") })
			}
			for _, node := range nodes {
				node.converge(w.repos()[1:]...)
				for _, repo := range w.repos()[1:] {
					_, err := node.exported(repo.DID())
					require.NoError(t, err)
				}
			}
		})
	}
}
