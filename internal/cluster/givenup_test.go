package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/cluster"
)

// panic-1. The others write less than was given up, or more.
func TestANodeWhoseWritesTrustGaveUpIsRefused(t *testing.T) {
	t.Parallel()
	for _, later := range []int{0, 3, 100} {
		runInVirtualTime(t, fmt.Sprint(later), func(t *testing.T) {
			s := sealedStore(t, 3)
			behind, trusted, lost := s.Nodes[0], s.Nodes[1], s.Nodes[2]
			old := trusted.CopyDisk()
			s.Isolate(behind)
			s.write(1, 30)
			time.Sleep(3 * time.Second)
			lost.Kill()
			trusted.CutPower()
			trusted.FS = old
			s.Heal()
			trusted.Start()
			s.awaitProblem("trust-disk")
			_, err := behind.TrustDisks(s.Context())
			require.NoError(t, err)
			s.write(0, later)
			time.Sleep(5 * time.Second)

			if err = lost.TryStart(s.Context()); err == nil {
				ctx, cancel := context.WithTimeout(s.Context(), 10*time.Second)
				defer cancel()
				for shard, err := range lost.Replicas().ConfirmAll(ctx, []int{0, 1, 2, 3}, func(int, time.Duration) error { return nil }) {
					require.Error(t, err, "shard %d would answer reads from the history that was given up", shard)
				}
				<-ctx.Done()
				err = lost.Err()
			}
			require.True(t, errors.Is(err, cluster.ErrGivenUp), err)
			s.write(0, 10)
		})
	}
}
