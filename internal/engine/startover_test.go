package engine

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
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
func TestAMemberHealsWhicheverFileIsDamaged(t *testing.T) {
	t.Parallel()
	for name, tt := range map[string]struct {
		pattern string
		spoil   func(path string) error
	}{
		"a table's metadata":  {"data/*.sst", flipMetadata},
		"a missing table":     {"data/*.sst", os.Remove},
		"a missing blob file": {"data/*.blob", os.Remove},
		"the manifest":        {"data/MANIFEST-*", flipMiddle},
	} {
		t.Run(name, func(t *testing.T) {
			nodes := newWorld(t, sized(33, 8, 1000), quiet).trio()
			victim := nodes[0] // Its --join names only itself.
			victim.sound()
			id, exports := victim.node.cluster.Node(), victim.net.Stats().Exports
			require.NoError(t, victim.node.Close())
			for _, file := range victim.dataFiles(tt.pattern) {
				require.NoError(t, tt.spoil(file))
			}
			victim.start()
			victim.eventually(func() error {
				if victim.node.cluster.Node() == id && victim.node.Stats().Scrub.Rebuilds == 0 {
					return errors.New("nothing has been rebuilt")
				}
				return nil
			})
			victim.awaitBalance()
			victim.sound()
			id = victim.node.cluster.Node()
			victim.start()
			require.Equal(t, id, victim.node.cluster.Node(), "it starts over only once")
			require.Equal(t, nodes[1].node.cluster.ID(), victim.node.cluster.ID())
			require.Equal(t, exports, victim.net.Stats().Exports, "the hosts are not asked")
		})
	}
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

// The blob files hold an app's rows too, which no host can give back.
func TestALoneNodeReportsWhatElseADamagedFileHeld(t *testing.T) {
	w := newWorld(t, sized(35, 8, 1000), quiet)
	w.sound()
	require.NoError(t, w.node.Close())
	for _, file := range w.dataFiles("data/*.blob") {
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
