package engine

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/scrub"
	"github.com/larkfeed/atmirror/internal/store"
)

// Nobody reads the damaged records, and no check of the roots is due.
func TestChecksumsAloneFindAFlippedByte(t *testing.T) {
	w := newWorld(t, sized(24, 8, 1500), quiet, func(c *Config) { c.ScrubEvery = 2 * scrub.DefaultEvery })
	w.converge()
	for s := range w.node.Shards() {
		w.eventually(func() error {
			roots, err := w.node.local(s).Scrub()
			sums, _ := w.node.local(s).Checksums()
			return cmp.Or(err, unless(roots.Whole != 0 && sums.Began != 0 && sums.From == nil, "the first passes are running"))
		})
		require.NoError(t, store.Shard(s).SaveChecksums(w.node.db, store.Checksums{Began: actor.At(time.Now().Add(-scrub.DefaultEvery))}))
	}
	w.flip(ofPacks)
	w.start(func(c *Config) { c.ScrubEvery = 0 })
	w.eventually(func() error { return unless(w.net.Stats().Exports > 8, "nothing has been fetched again") })
	require.Empty(t, w.node.Stats().Scrub.Damage)
}
