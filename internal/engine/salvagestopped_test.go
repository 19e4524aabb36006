package engine

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
)

func filesOf(t *testing.T, dir string) map[string]string {
	all := map[string]string{}
	require.NoError(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		all[path] = string(data)
		return err
	}))
	return all
}

func (w *world) salvageDirs(dirs ...string) (file []byte, loss backup.Loss) {
	before := filesOf(w.t, dirs[0])
	var out bytes.Buffer
	require.NoError(w.t, backup.SalvageDirs(w.t.Context(), &out, dirs, w.cfg.Logger))
	require.True(w.t, maps.Equal(before, filesOf(w.t, dirs[0])), "the salvage has changed the directory")
	info, err := backup.Verify(bytes.NewReader(out.Bytes()))
	require.NoError(w.t, err)
	return out.Bytes(), info.Loss
}

// restoreAside returns the new directory, and the revision of each repo whose records there give its root.
func (w *world) restoreAside(file []byte) (dir string, revs map[string]atp.Rev) {
	cfg := Config{Dir: w.t.TempDir(), CacheBytes: w.cfg.CacheBytes, Logger: w.cfg.Logger, Restore: bytes.NewReader(file), Replicas: w.cfg.Replicas}
	cfg.Exclusions = query.Exclusions{Erased: []string{}}
	require.NoError(w.t, Restore(w.t.Context(), cfg))
	db, err := pebbledb.Open(pebbledb.Options{Dir: filepath.Join(cfg.Dir, "data"), Cache: pebbledb.NewCache(cfg.CacheBytes), Logger: cfg.Logger})
	require.NoError(w.t, err)
	defer db.Close()
	revs = map[string]atp.Rev{}
	for shard := range w.cfg.Shards {
		v := store.View{Shard: store.Shard(shard), Reader: db}
		require.NoError(w.t, v.States("", func(did string, s *actor.State) bool {
			for _, err := range v.Checked(s) {
				require.NoError(w.t, err)
			}
			revs[did] = s.Rev
			return true
		}))
	}
	return cfg.Dir, revs
}

func (w *world) trueRevs() map[string]atp.Rev {
	revs := map[string]atp.Rev{}
	for _, repo := range w.repos() {
		revs[repo.DID()] = atp.Rev(repo.State().Rev)
	}
	return revs
}

func combination(t *testing.T, latest bool, files ...[]byte) *backup.Combined {
	var chains []*backup.Chain
	for _, file := range files {
		path := filepath.Join(t.TempDir(), "backup")
		require.NoError(t, os.WriteFile(path, file, 0o600))
		chain, err := backup.OpenChain(path)
		require.NoError(t, err)
		t.Cleanup(chain.Close)
		chains = append(chains, chain)
	}
	all, err := backup.Combine(chains, latest)
	require.NoError(t, err)
	whole := all.Open()
	t.Cleanup(func() { whole.Close() })
	return whole
}

func combined(t *testing.T, files ...[]byte) []byte {
	whole, err := io.ReadAll(combination(t, false, files...))
	require.NoError(t, err)
	return whole
}

// rewrite changes each file that a pattern matches. There must be one.
func rewrite(t *testing.T, pattern string, change func(data []byte) []byte) {
	paths, _ := filepath.Glob(pattern)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		if data = change(data); data == nil {
			require.NoError(t, os.Remove(path))
		} else {
			require.NoError(t, os.WriteFile(path, data, 0o600))
		}
	}
}

func TestASalvageReadsTheDirectoryOfANodeThatCannotStart(t *testing.T) {
	network := sized(27, 12, 20)
	network.Traffic = traffic(200, time.Second/10)
	w := newWorld(t, network, quiet, oneShard)
	w.converge()
	copyOf := func(from string) string {
		dir := t.TempDir()
		require.NoError(t, os.CopyFS(dir, os.DirFS(from)))
		return dir
	}
	require.NoError(t, w.node.Close())
	earlierStore := copyOf(filepath.Join(w.cfg.Dir, "data"))
	w.start()
	require.NoError(t, w.net.Play(t.Context()))
	w.converge()
	require.NoError(t, w.node.Close())
	sound, want := w.cfg.Dir, w.trueRevs()

	garble := func(data []byte) []byte { return bytes.Repeat([]byte("?"), len(data)) }
	for name, c := range map[string]struct {
		harm   func(dir string)
		behind bool
	}{
		"the tables' filters": {harm: func(dir string) {
			rewrite(t, dir+"/data/*.sst", func(data []byte) []byte {
				policy := bloom.FilterPolicy(10)
				table, err := sstable.NewMemReader(data, sstable.ReaderOptions{Merger: &pebble.Merger{Name: "atmirror.sum"}, Filters: map[string]pebble.FilterPolicy{policy.Name(): policy}})
				require.NoError(t, err)
				defer table.Close()
				layout, err := table.Layout()
				require.NoError(t, err)
				for _, filter := range layout.Filter {
					data[filter.Offset] ^= 1
				}
				return data
			})
		}},
		"the small files": {harm: func(dir string) {
			for _, pattern := range []string{"/cluster.json", "/raft/*.json", "/data/OPTIONS-*"} {
				rewrite(t, dir+pattern, garble)
			}
		}},
		"the manifest": {harm: func(dir string) { rewrite(t, dir+"/data/MANIFEST-*", garble) }},
		"a crash, with the last commits only in the log": {harm: func(dir string) {
			require.NoError(t, errors.Join(os.RemoveAll(dir+"/data"), os.Rename(earlierStore, dir+"/data")))
		}},
		"the log": {harm: func(dir string) { require.NoError(t, os.RemoveAll(dir+"/raft")) }, behind: true},
		"the replica's own row": {harm: func(dir string) {
			db, err := pebbledb.Open(pebbledb.Options{Dir: dir + "/data", Cache: pebbledb.NewCache(w.cfg.CacheBytes), Logger: w.cfg.Logger})
			require.NoError(t, err)
			require.NoError(t, errors.Join(db.Set([]byte("\x00\x00\x00s"), []byte("?"), pebble.NoSync), db.Flush(), db.Close()))
		}, behind: true},
	} {
		dir := copyOf(sound)
		c.harm(dir)
		file, loss := w.salvageDirs(dir)
		require.Equal(t, c.behind, len(loss.Warnings()) > 0, "%s: %v", name, loss.Warnings())
		require.Equal(t, c.behind, loss.Behind != nil && loss.Exclusions, name)
		_, have := w.restoreAside(file)
		require.Equal(t, want, have, name)
		shard := file[bytes.Index(file, []byte("atmirror group")) : len(file)-50] // up to the index and the sum
		require.True(t, bytes.Contains(combined(t, file), shard), "%s: a salvage's rows, which are not all Sets, must pass as they are", name)
	}

	// Without its tables a disk gives nothing, and the hosts give it all.
	dir := copyOf(sound)
	rewrite(t, dir+"/data/*.sst", func([]byte) []byte { return nil })
	_, loss := w.salvageDirs(dir, sound)
	require.Empty(t, loss.Warnings())
	file, loss := w.salvageDirs(dir)
	require.Equal(t, []int{0}, loss.Empty)
	dir, _ = w.restoreAside(file)
	w.start(func(c *Config) { c.Dir = dir })
	w.converge()
}

func TestASalvageSavesTheShardsThatAreLeft(t *testing.T) {
	network := sized(28, 24, 5)
	network.Traffic = traffic(500, time.Second/10)
	w := newWorld(t, network, quiet, func(c *Config) { c.Replicas = 1 })
	nodes := w.grow(2)
	w.converge()
	var earlier, left bytes.Buffer
	require.NoError(t, w.node.Backups().Write(t.Context(), &earlier, nil))
	want := w.trueRevs()
	require.NoError(t, w.net.Play(t.Context()))
	w.converge()
	w.eventually(func() error {
		held := 0
		for shard := range w.cfg.Shards {
			if header, _ := w.node.local(shard).Header(); header.Format != 0 {
				held++
			}
		}
		return unless(held < w.cfg.Shards, "the replicas that have moved are yet to be dropped")
	})
	require.NoError(t, errors.Join(nodes[1].node.cluster.Abort(), nodes[1].node.Close()))
	require.NoError(t, w.node.Backups().Salvage(t.Context(), &left))
	info, err := backup.Verify(bytes.NewReader(left.Bytes()))
	require.NoError(t, err)
	require.True(t, info.Loss.Exclusions && len(info.Loss.Empty) > 0 && len(info.Loss.Empty) < w.cfg.Shards, "%+v", info.Loss)
	for did, rev := range w.trueRevs() {
		if !slices.Contains(info.Loss.Empty, w.node.cluster.ShardOf(did)) {
			want[did] = rev
		}
	}

	withBackup, have := w.restoreAside(combined(t, earlier.Bytes(), left.Bytes()))
	require.Equal(t, want, have)
	alone, _ := w.restoreAside(left.Bytes())
	for _, dir := range []string{withBackup, alone} {
		w.start(func(c *Config) { c.Dir, c.PeerListen, c.Join = dir, "", nil })
		w.converge()
		w.eventually(w.countsAddUp)
	}
}
