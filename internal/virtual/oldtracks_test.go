package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/internal/version"
)

func TestARecoveryKeepsTracksFromBeforeTheRaise(t *testing.T) {
	playSeeds(t, "TestOldTracksChild", 1)
}

func TestOldTracksChild(t *testing.T) {
	withBucket(t, func(a *archived) {
		a.cfg.Shards, a.cfg.Replicas, a.cfg.Chosen = 3, 1, true
		a.cfg.Versions = version.Range{Oldest: version.First, Newest: version.PacksInColumns}
		a.found("")
		require.NoError(a.t, a.nodes[0].Track(a.ctx, a.did(0)))
		a.awaitServed(a.did(0)...)
		a.awaitBalance()
		a.restartWith(func(c *engine.Config) { c.Versions = version.Program() })
		_, err := a.nodes[0].Cluster().RaiseVersion(a.ctx)
		require.NoError(a.t, err)
		time.Sleep(5 * time.Second)
		require.NoError(a.t, a.nodes[0].Track(a.ctx, a.did(1)))
		exported, err := a.nodes[0].Orders(a.ctx, "", 100)
		require.NoError(a.t, err)

		order := a.loseShardOf(0, "")
		order.Exclusions = &exported.Exclusions
		report, err := a.nodes[0].Recover(a.ctx, order)
		require.NoError(a.t, err)
		require.True(a.t, report.LosesTracks)
		time.Sleep(time.Minute)
		served := a.isServed(a.did(0)[0])
		testenv.ExpectFailure(a.t, func(t assert.TestingT) { assert.True(t, served) })
	})
}
