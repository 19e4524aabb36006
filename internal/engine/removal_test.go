package engine

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/testenv"
)

// awaitFirstScrub returns once no pass over the first shard is due, so that damage stays unseen.
func (w *world) awaitFirstScrub() {
	w.eventually(func() error {
		roots, rootsErr := w.node.local(0).Scrub()
		sums, sumsErr := w.node.local(0).Checksums()
		return errors.Join(rootsErr, sumsErr, unless(roots.Whole != 0 && !roots.Running && sums.Began != 0 && sums.From == nil, "the first scrub has not ended"))
	})
}

func TestARemovalDoesNotGiveUpTheOnlySoundCopy(t *testing.T) {
	for _, size := range []int{2, 3} {
		t.Run(fmt.Sprint(size, " nodes"), func(t *testing.T) {
			w := newWorld(t, sized(27, 4, 2000), quiet, oneShard)
			nodes := w.grow(size)
			w.converge()
			want := map[string]map[string]string{}
			for _, repo := range w.repos() {
				want[repo.DID()] = truth(t, repo, atp.Rev(repo.State().Rev))
			}
			w.net.Close() // No host can mend anything.
			for _, node := range nodes[:size-1] {
				node.awaitFirstScrub()
				node.flip(ofPacks)
				node.start()
				w.awaitBalance()
			}
			ctx, cancel := context.WithTimeout(t.Context(), testenv.Patience)
			defer cancel()
			require.NoError(t, w.node.Cluster().Remove(ctx, nodes[size-1].cfg.PeerListen))
			for did, records := range want {
				w.eventually(func() error {
					have, err := w.exported(did)
					require.False(t, w.storedState(did).Damaged, "no sound copy is left")
					if err == nil {
						require.Equal(t, records, have)
					}
					return err
				})
			}
		})
	}
}

func TestTheCheckBeforeARemovalReadsTheDiskAndNotTheCache(t *testing.T) {
	for place, offset := range map[string]func(size int) int{"a block": func(int) int { return 20 }, "the footer": func(size int) int { return size - 20 }} {
		t.Run(place, func(t *testing.T) {
			w := newWorld(t, small(27, 4), quiet, oneShard, func(c *Config) { c.CacheBytes = 32 << 20 })
			w.converge()
			w.awaitFirstScrub()
			require.NoError(t, w.node.db.Compact(t.Context(), []byte{0}, []byte{1}, false))
			for from, first := []byte(nil), true; first || from != nil; first = false {
				var err error
				from, err = w.node.local(0).ReadThrough(from, true)
				require.NoError(t, err)
			}
			firstTable := func() string {
				levels, err := w.node.db.SSTables(pebble.WithKeyRangeFilter([]byte{0}, []byte{1}))
				require.NoError(t, err)
				return filepath.Join(w.cfg.Dir, "data", levels[len(levels)-1][0].BackingSSTNum.String()+".sst")
			}
			pinned, err := w.node.db.NewIter(nil) // It keeps the file from being deleted.
			require.NoError(t, err)
			defer pinned.Close()
			table := firstTable()
			flipInPlace(t, table, offset)
			// A compaction may have written the table anew from memory, which mends it.
			if err := w.node.scrub.ReadWhole(t.Context(), 0); firstTable() == table {
				require.ErrorContains(t, err, "damaged")
			}
		})
	}
}

// flipMembership changes a byte in each of the node's tables that has rows of the membership group.
func (w *world) flipMembership() {
	require.NoError(w.t, w.node.db.Flush())
	pinned, err := w.node.db.NewIter(nil)
	require.NoError(w.t, err)
	defer pinned.Close()
	levels, err := w.node.db.SSTables(pebble.WithKeyRangeFilter([]byte{0xff, 0xff}, []byte{0xff, 0xff, 0xff}))
	require.NoError(w.t, err)
	for _, table := range slices.Concat(levels...) {
		flipInPlace(w.t, filepath.Join(w.cfg.Dir, "data", table.BackingSSTNum.String()+".sst"), func(size int) int { return size - 20 })
	}
}

func TestARemovalWaitsWhileTheLastCopyOfTheMembershipIsDamaged(t *testing.T) {
	w := newWorld(t, small(27, 2), quiet, oneShard)
	refused, refuse := context.WithTimeout(t.Context(), testenv.Patience)
	defer refuse()
	nodes := w.grow(2, func(c *Config) { c.Logger = slog.New(slog.NewTextHandler(onLine{"the removal waits", refuse}, nil)) })
	w.flipMembership()
	if w.node.Cluster().Remove(refused, nodes[1].cfg.PeerListen) == nil {
		w.start() // A compaction has written those tables anew from memory.
		return
	}
	require.ErrorIs(t, refused.Err(), context.Canceled)
}

// flipInPlace changes a byte of a file that may be open.
func flipInPlace(t *testing.T, path string, offset func(size int) int) {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	at := offset(len(data))
	_, err = f.WriteAt([]byte{data[at] ^ 4}, int64(at))
	require.NoError(t, errors.Join(err, f.Close()))
}
