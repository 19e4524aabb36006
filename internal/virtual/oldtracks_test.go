package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/version"
)

var oldTrackStories = []struct{ scheduled, narrowed bool }{{}, {scheduled: true}, {narrowed: true}}

func TestARecoveryKeepsTracksFromBeforeTheRaise(t *testing.T) {
	playSeeds(t, "TestOldTracksChild", len(oldTrackStories))
}

func TestOldTracksChild(t *testing.T) {
	withBucket(t, func(a *archived) {
		t, story := a.t, oldTrackStories[*from%uint64(len(oldTrackStories))]
		a.cfg.Shards, a.cfg.Replicas, a.cfg.Chosen, a.cfg.Backups.To = 3, 1, !story.narrowed, pick(story.scheduled, folder, "")
		if !story.narrowed {
			a.cfg.Versions = version.Range{Oldest: version.First, Newest: version.PacksInColumns}
		}
		a.found("")
		a.awaitBalance()
		repos := a.reposAwayFromTheFirstNode(2)
		kept, dropped := a.did(repos[0]), a.did(repos[1])
		require.NoError(t, a.nodes[0].Track(a.ctx, dropped))
		a.awaitServed(dropped...)
		a.save()
		require.NoError(t, a.nodes[0].Untrack(a.ctx, dropped))
		if !story.narrowed {
			require.NoError(t, a.nodes[0].Track(a.ctx, kept))
		}
		a.awaitServed(kept...)
		a.restartWith(func(c *engine.Config) { c.Versions, c.Chosen = version.Program(), true })
		if !story.narrowed {
			_, err := a.nodes[0].Cluster().RaiseVersion(a.ctx)
			require.NoError(t, err)
		}
		exported, err := a.nodes[0].Orders(a.ctx, "", 1000)
		require.NoError(t, err)

		order := a.loseShardOf(repos[0], a.cfg.Backups.To)
		if !story.scheduled {
			order.Exclusions = &exported.Exclusions
		}
		report, err := a.nodes[0].Recover(a.ctx, order)
		require.NoError(t, err)
		require.True(t, report.LosesTracks)
		time.Sleep(time.Minute)
		require.True(t, a.isServed(kept[0]))
		require.False(t, a.isServed(dropped[0]))
	})
}
