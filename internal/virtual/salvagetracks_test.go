package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var salvagedTrackStories = []string{"no list", "list", "configured"}

func TestASalvageWithoutItsTracksIsNotWhole(t *testing.T) {
	playSeeds(t, "TestSalvagedTracksChild", len(salvagedTrackStories))
}

func TestSalvagedTracksChild(t *testing.T) {
	withBucket(t, func(a *archived) {
		t, story := a.t, salvagedTrackStories[*from%uint64(len(salvagedTrackStories))]
		a.cfg.Shards, a.cfg.Replicas, a.cfg.Chosen, a.cfg.DIDs = 3, 1, true, pick(story == "configured", a.allDIDs(), nil)
		a.found("")
		require.NoError(t, a.nodes[0].Track(a.ctx, a.allDIDs()))
		a.awaitServed(a.allDIDs()...)
		want := a.firstCount(time.Second)
		exported, err := a.nodes[0].Orders(a.ctx, "", 1000)
		require.NoError(t, err)
		a.loseShardOf(0, "")
		if a.cfg.Exclusions.Erased = []string{}; story == "list" {
			a.cfg.Exclusions = exported.Exclusions
		}
		a.salvageAndRestore()
		if story == "no list" {
			require.NoError(t, a.nodes[0].Track(a.ctx, a.did(0)))
			time.Sleep(10 * time.Minute)
			require.Less(t, a.firstCount(time.Second), want)
			require.Contains(t, a.nodes[0].Gaps().Names(), "loss")
			require.NoError(t, a.nodes[0].Track(a.ctx, a.allDIDs()))
		}
		a.within(5*time.Minute, "the end of the loss", func() bool { return a.nodes[0].Gaps() == 0 })
		require.Equal(t, want, a.firstCount(time.Second))
	})
}
