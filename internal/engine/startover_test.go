package engine

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/datadir"
	"github.com/larkfeed/atmirror/internal/store"
)

// dataFiles lists the stopped node's files that match a pattern, the largest first.
func (w *world) dataFiles(pattern string) []string {
	files, err := filepath.Glob(filepath.Join(w.cfg.Dir, pattern))
	require.NoError(w.t, err)
	require.NotEmpty(w.t, files)
	size := func(path string) int64 {
		info, err := os.Stat(path)
		require.NoError(w.t, err)
		return info.Size()
	}
	slices.SortFunc(files, func(a, b string) int { return cmp.Compare(size(b), size(a)) })
	return files
}

// awaitChecksums waits out the first pass, which a restart would go on with. The next is due in a day.
func (w *world) awaitChecksums() {
	for s := range w.node.Shards() {
		w.eventually(func() error {
			if p, err := w.node.local(s).Checksums(); err != nil || p.Began == 0 || p.From != nil {
				return errors.Join(err, errors.New("the pass has not ended"))
			}
			return nil
		})
	}
}

// flipping changes the byte that at chooses, given the file's size.
func flipping(at func(size int) int) func(string) error {
	return func(path string) error {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		data[at(len(data))] ^= 1
		return os.WriteFile(path, data, 0o600)
	}
}

var (
	flipMiddle   = flipping(func(size int) int { return size / 2 })
	flipMetadata = flipping(func(size int) int { return size - 200 })
)

// No client reads and no scrub is due, so the node has to notice by itself whatever it must.
func replaceLast(old, replacement string) func(path string) error {
	return func(path string) error {
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		at := strings.LastIndex(string(text), old)
		return os.WriteFile(path, []byte(string(text[:at])+replacement+string(text[at+len(old):])), 0o600)
	}
}

func TestAMemberHealsWhicheverFileIsDamaged(t *testing.T) {
	t.Parallel()
	for name, tt := range map[string]struct {
		pattern string
		spoil   func(path string) error
	}{
		"a table's metadata":   {"data/*.sst", flipMetadata},
		"a missing table":      {"data/*.sst", os.Remove},
		"missing packs":        {"data/*.packs", os.Remove},
		"the manifest":         {"data/MANIFEST-*", flipMiddle},
		"the layout's version": {"cluster.json", replaceLast(`"version":`, `"version":9`)},
		"a peer's address":     {"cluster.json", replaceLast(`127.0.0.1:`, `127.0.0.1;`)},
	} {
		runHeavy(t, name, func(t *testing.T) {
			nodes := newWorld(t, sized(33, 8, 1000), quiet).trio()
			victim := nodes[0] // Its --join names only itself.
			victim.sound()
			victim.awaitChecksums()
			exports, bystander := victim.net.Stats().Exports, filepath.Join(victim.cfg.Dir, "raft", "snapshot-999-0.sst")
			require.NoError(t, errors.Join(victim.node.Close(), os.WriteFile(bystander, nil, 0o600)))
			folders := []datadir.Folder{datadir.Store, datadir.Log}
			for _, f := range folders {
				require.NoError(t, os.WriteFile(filepath.Join(victim.cfg.Dir, f.Name, "the user's"), nil, 0o600))
			}
			for _, file := range victim.dataFiles(tt.pattern) {
				require.NoError(t, tt.spoil(file))
			}
			victim.start()
			victim.eventually(func() error {
				if _, err := os.Stat(bystander); err == nil && victim.node.Stats().Scrub.Rebuilds == 0 {
					return errors.New("nothing has been rebuilt")
				}
				return nil
			})
			victim.awaitBalance()
			victim.sound()
			require.NoError(t, os.WriteFile(bystander, nil, 0o600))
			victim.start()
			require.FileExists(t, bystander, "it starts over only once")
			for _, f := range folders {
				_, foreign, err := f.List(vfs.Default, victim.cfg.Dir)
				require.NoError(t, err)
				require.Equal(t, []string{"the user's"}, foreign, "that stays, and all that a node writes is known as its own")
			}
			require.Equal(t, nodes[1].node.cluster.ID(), victim.node.cluster.ID())
			require.Equal(t, exports, victim.net.Stats().Exports, "the hosts are not asked")
		})
	}
}

// Only the peers' word, in the same start, may empty a directory.
func TestANoteFromAnEarlierStartDeletesNothing(t *testing.T) {
	w := newWorld(t, sized(38, 4, 10), quiet)
	w.sound()
	id := w.node.cluster.Node()
	require.NoError(t, w.node.Close())
	note, err := json.Marshal(map[string]any{"node": id, "peers": []string{freeAddress(t)}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(w.cfg.Dir, "start-over.json"), note, 0o600))
	w.start()
	require.Equal(t, id, w.node.cluster.Node())
	w.sound()
}

func TestADamagedMemberThatIsNeededKeepsItsFiles(t *testing.T) {
	nodes := newWorld(t, sized(34, 8, 100), quiet).trio()
	victim := nodes[1]
	victim.sound()
	require.NoError(t, errors.Join(victim.node.Close(), nodes[2].node.Close()))
	for _, file := range victim.dataFiles("data/*.sst") {
		require.NoError(t, flipMetadata(file))
	}
	before := victim.dataFiles("data/*.sst")
	_, err := Start(t.Context(), victim.cfg)
	require.ErrorContains(t, err, "is damaged: if other nodes have the data")
	require.ElementsMatch(t, before, victim.dataFiles("data/*.sst"))
	require.NoFileExists(t, filepath.Join(victim.cfg.Dir, "start-over.json"))
}

// The bulk files hold an app's rows too, which no host can give back.
func TestALoneNodeReportsWhatElseADamagedFileHeld(t *testing.T) {
	w := newWorld(t, sized(35, 8, 1000), quiet)
	w.sound()
	w.awaitChecksums()
	require.NoError(t, w.node.Close())
	for _, file := range slices.Concat(w.dataFiles("data/*.packs"), w.dataFiles("data/*.stages")) {
		require.NoError(t, os.Remove(file))
	}
	w.start()
	w.eventually(func() error {
		if stats := w.node.Stats().Scrub; len(stats.Damage) == 0 || stats.Marked == 0 {
			return fmt.Errorf("the scrub says %+v", stats)
		}
		return nil
	})
}

func TestTheAlertEndsWhenTheDiskReadsAgain(t *testing.T) {
	var failing atomic.Bool
	disk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") {
			return &os.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
		}
		return nil
	}))
	w := newWorld(t, sized(37, 8, 1000), quiet, oneShard, func(c *Config) { c.FS = disk })
	w.sound()
	w.awaitChecksums()
	var err error
	w.eventually(func() error {
		failing.Store(false)
		w.start()
		w.onDisk(w.net.Repo(0).DID(), func(store.View) error { return nil })
		failing.Store(true)
		err = w.node.scrub.Committed(0, func(v store.View) (err error) {
			for from, more := []byte(nil), true; more && err == nil; more = from != nil {
				from, err = v.ReadThrough(from, true)
			}
			return err
		})
		return unless(err != nil, "no read failed, as when a merge has just brought every table into the cache")
	})
	require.ErrorIs(t, err, store.ErrCorrupt)
	require.NotEmpty(t, w.node.Stats().Scrub.Damage)
	failing.Store(false)
	w.awaitNoDamage()
	w.sound()
}
