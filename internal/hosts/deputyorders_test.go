package hosts

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEachOrderToSweepReachesTheDeputiesOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{t: t} // No shard has a leader.
		s := newService(Config{LocalRows: func(_ int, fn func(string, []byte)) error {
			fn(epochRow, encodeRow(1))
			return nil
		}}, c, c)
		s.add, s.force = route(c, (*owner).add), route(c, (*owner).force)
		var taken atomic.Int32
		s.deputies.force = func(uint64) func(context.Context, int) (bool, error) {
			return func(ctx context.Context, shard int) (bool, error) {
				lists, err := s.forceAsDeputy(ctx, shard)
				return lists && taken.Add(1) > 0, err
			}
		}
		s.startIn(c)
		defer s.Close()

		for order := 1; order <= 2; order++ { // The first comes before there are deputies.
			noted := s.Suspect()
			select {
			case <-noted:
				t.Fatal("a deputy can save nothing, so the owner must still be told")
			case <-time.After(20 * time.Second):
			}
			require.EqualValues(t, order*testShards, taken.Load())
		}
	})
}
