package feed

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/changelog"
)

func TestTurnsGoByPositionAndByArrivalAlternately(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q turnQueue
		served := make(chan uint64, 6)
		for _, position := range []uint64{9, 8, 2, 7, 1, 3} {
			go func() {
				if q.acquire(t.Context(), 2, position) == nil {
					served <- position
				}
			}()
			synctest.Wait()
		}
		for _, want := range []uint64{1, 9, 2, 8, 3, 7} {
			q.release(1)
			synctest.Wait()
			require.Empty(t, served)
			q.release(1)
			require.Equal(t, want, <-served)
		}
	})
}

func TestALiveChangeWaitsForLittleOfASurgeOfLoads(t *testing.T) {
	const shards, steady, surge = 32, 8, 30
	node, r := newMemNode(t, shards), rand.New(rand.NewPCG(1, 1))
	var dids []string
	for i := 0; len(dids) < steady+surge; i++ {
		if node.ShardOf(didOf(i)) == 0 {
			dids = append(dids, didOf(i))
		}
	}
	sub, err := NewService(node).Open(t.Context(), Options{Name: "c", Spec: Spec{Detail: changelog.Full}})
	require.NoError(t, err)
	defer sub.Close()
	reader := Read(sub, func(_ int, items []changelog.Item) ([]changelog.Item, error) { return items, nil })
	var changes, bytes, beforeCommit int
	readUpTo := func(want int) {
		for changes < want {
			c, ok, err := reader.Next(time.After(time.Minute))
			require.True(t, ok, err)
			for _, item := range c.Value {
				part, err := changelog.DecodePart(item.Data)
				if require.NoError(t, err); part.Kind == app.Commit {
					beforeCommit = bytes
				}
				if bytes += len(item.Data); !item.More {
					changes++
				}
			}
		}
	}
	for i, did := range dids {
		if node.write(r, app.Snapshot, did, 600); i < steady {
			readUpTo(i + 1)
		}
	}
	node.write(r, app.Commit, dids[0], 1)
	bytes = 0
	readUpTo(len(dids) + 1)
	require.Less(t, beforeCommit, 2*futureBytes/shards)
}
