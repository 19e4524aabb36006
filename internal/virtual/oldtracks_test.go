package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/engine"
)

func TestARecoveryKeepsTheReposOfANarrowedMirror(t *testing.T) { playSeeds(t, "TestOldTracksChild", 1) }

func TestOldTracksChild(t *testing.T) {
	withBucket(t, func(a *archived) {
		t := a.t
		a.cfg.Shards, a.cfg.Replicas, a.cfg.Backups.To = 3, 1, ""
		a.found("")
		a.awaitBalance()
		repos := a.reposAwayFromTheFirstNode(2)
		kept, dropped := a.did(repos[0]), a.did(repos[1])
		require.NoError(t, a.nodes[0].Track(a.ctx, dropped))
		a.awaitServed(dropped...)
		a.save()
		require.NoError(t, a.nodes[0].Untrack(a.ctx, dropped))
		a.awaitServed(kept...)
		a.restartWith(func(c *engine.Config) { c.Chosen = true })
		exported, err := a.nodes[0].Orders(a.ctx, "", 1000)
		require.NoError(t, err)

		order := a.loseShardOf(repos[0], a.cfg.Backups.To)
		order.Exclusions = &exported.Exclusions
		report, err := a.nodes[0].Recover(a.ctx, order)
		require.NoError(t, err)
		require.True(t, report.LosesTracks)
		time.Sleep(time.Minute)
		require.True(t, a.isServed(kept[0]))
		require.False(t, a.isServed(dropped[0]))
	})
}
