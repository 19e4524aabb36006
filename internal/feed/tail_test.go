package feed

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func feedOf(dids ...string) *shardFeed {
	l := new(shardFeed)
	l.req.Filter.DIDs = dids
	return l
}

func TestWatchersLeaveInAnyOrder(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	var w watchedTail
	var feeds []*shardFeed
	for range 2000 {
		if len(feeds) > 0 && rng.IntN(2) == 0 {
			i := rng.IntN(len(feeds))
			w.forget(feeds[i])
			feeds = slices.Delete(feeds, i, i+1)
		} else {
			var dids []string
			for range rng.IntN(5) {
				dids = append(dids, fmt.Sprint(rng.IntN(4)))
			}
			feeds = append(feeds, feedOf(dids...))
			w.watch(feeds[len(feeds)-1])
		}
		w.forget(feedOf("0")) // It never watched.
		type pair struct {
			did  string
			feed *shardFeed
		}
		want, got := map[pair]int{}, map[pair]int{}
		for _, l := range feeds {
			for _, did := range l.watchedRepos() {
				want[pair{did, l}]++
			}
		}
		for did, all := range w.watchers {
			require.NotEmpty(t, all)
			for _, one := range all {
				got[pair{did, one.feed}]++
			}
		}
		require.Equal(t, want, got)
		require.Len(t, w.places, len(feeds))
	}
}

// Leaving takes milliseconds. With a search for each DID it takes minutes, in which the shard's readers get nothing.
func TestACrowdOnOneDIDLeavesWithoutHoldingTheTail(t *testing.T) {
	var w watchedTail
	feeds := make([]*shardFeed, 30)
	for i := range feeds {
		feeds[i] = feedOf(slices.Repeat([]string{"did:web:a.test"}, 10_000)...)
		w.watch(feeds[i])
	}
	deadline := time.Now().Add(30 * time.Second)
	for _, l := range feeds {
		w.forget(l)
		require.True(t, time.Now().Before(deadline))
	}
	require.Empty(t, w.watchers)
}
