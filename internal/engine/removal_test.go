package engine

import (
	"context"
	"errors"
	"fmt"
	"testing"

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
				node.flip(".blob")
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
