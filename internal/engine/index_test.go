package engine

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store/bulk"
)

func (w *world) awaitIndex() {
	w.eventually(func() error {
		s := w.node.merger.Status()
		return unless(s.IndexBytes > 0 && s.Unindexed == 0, "the index lacks layers")
	})
}

func TestPlacementCountsTheIndex(t *testing.T) {
	w := newWorld(t, sized(29, 8, 1000), quiet, oneShard)
	w.converge()
	w.awaitIndex()
	w.eventually(func() error {
		m := w.node.db.Metrics()
		stored := m.Total().TablesSize + int64(m.BlobFiles.LiveSize+bulk.Of(w.node.db).DiskBytes())
		return unless(w.node.cluster.Replicas().Space().Used == stored+w.node.merger.Status().IndexBytes, "it is left out")
	})
}

func TestTheScrubFindsDamageInAnIndexThatNobodyReads(t *testing.T) {
	w := newWorld(t, sized(29, 8, 1000), quiet, oneShard)
	w.converge()
	w.awaitIndex()
	require.NoError(t, w.node.Close())
	runs, err := filepath.Glob(filepath.Join(w.cfg.Dir, "index", "*.run"))
	require.NoError(t, err)
	for _, path := range runs {
		flipInPlace(t, path, func(int) int { return 20 })
	}
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	defer log.Close()
	w.start(scrubbing, func(c *Config) { c.Logger = slog.New(slog.NewTextHandler(log, nil)) })
	w.eventually(func() error {
		logged, err := os.ReadFile(log.Name())
		require.NoError(t, err)
		return unless(strings.Contains(string(logged), "index is damaged"), "nothing has been found")
	})
	w.awaitIndex()
	w.audit()
}
