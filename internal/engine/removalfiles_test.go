package engine

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/replica"
)

func TestTheCheckBeforeARemovalReadsWhatAStartNeeds(t *testing.T) {
	w := newWorld(t, small(27, 1), quiet, oneShard)
	w.converge()
	var refuse context.CancelFunc
	w.start(func(c *Config) {
		c.Logger = slog.New(slog.NewTextHandler(onLine{"the removal waits", func() { refuse() }}, nil))
	})
	check := func() error {
		var ctx context.Context
		ctx, refuse = context.WithCancel(t.Context())
		defer refuse()
		return w.node.readWhole(ctx, int(replica.MetaGroup))
	}
	largeLayout := make([]byte, 64<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(largeLayout)
	require.NoError(t, w.node.db.Set([]byte("\xff\xfflarge"), largeLayout, pebble.NoSync))
	require.NoError(t, w.node.db.Flush())

	for pattern, offsets := range map[string][]int{
		"data/*.blob": {32 << 10}, "data/MANIFEST-*": {20}, "data/OPTIONS-*": {0}, "data/marker.manifest.*": nil,
		"cluster.json": {25}, "raft/identity.json": {25},
	} {
		require.NoError(t, check())
		files, err := filepath.Glob(filepath.Join(w.cfg.Dir, pattern))
		require.NoError(t, err)
		path, aside := files[len(files)-1], filepath.Join(w.cfg.Dir, "aside")
		toggle := func() {
			for _, offset := range offsets {
				flipInPlace(t, path, func(int) int { return offset })
			}
			if offsets == nil {
				require.NoError(t, os.Rename(path, aside))
				path, aside = aside, path
			}
		}
		toggle()
		if check() == nil {
			t.Errorf("damage to %s goes unnoticed", pattern)
		}
		toggle()
	}
}
