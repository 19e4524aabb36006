package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/labels"
	"github.com/larkfeed/atmirror/internal/labels/labelstest"
	"github.com/larkfeed/atmirror/internal/query"
)

func TestARecoveredShardIsNotWholeWithoutItsLabels(t *testing.T) {
	playSeeds(t, "TestRecoveredLabelsChild", 2)
}

func TestRecoveredLabelsChild(t *testing.T) {
	withBucket(t, func(a *archived) {
		outside := a.net.Process(worldMachine)
		a.t.Cleanup(outside.End)
		labeler := labelstest.Start(a.t, outside)
		a.cfg.Replicas, a.cfg.Shards, a.cfg.Backups.To, a.cfg.Labelers = 1, 3, folder, []string{labeler.DID}
		a.found("")
		a.commit(0, time.Minute)
		var dids []string
		hasAll := func() bool {
			found, err := a.nodes[0].FindLabels(a.ctx, labels.Query{Starts: []string{""}, Limit: 100})
			require.True(a.t, err != nil || len(found.Labels) == len(dids) || a.nodes[0].Cluster().Recovered(1).Count == 0, "%d labels are served", len(found.Labels))
			return err == nil && len(found.Labels) == len(dids)
		}
		a.within(5*time.Minute, "the labeler's history", hasAll)
		lost := a.holderOf(1)
		a.save()
		for i := range a.world.NumRepos() {
			dids = append(dids, a.did(i)...)
			labeler.Send(labelstest.Label{URI: dids[i], Val: "spam"})
		}
		a.within(time.Minute, "the labels", hasAll)

		labeler.SetDown(true)
		name := lost.Cluster().Name()
		a.kill(lost)
		time.Sleep(10 * time.Second)
		_, err := a.nodes[0].Recover(a.ctx, engine.Recovery{Lost: []string{name}, Confirmed: true})
		require.NoError(a.t, err)
		for range 30 {
			time.Sleep(10 * time.Second)
			require.False(a.t, hasAll())
		}
		isWhole := func() bool { return !a.nodes[0].Cluster().Recovered(1).Short() }
		if *from%2 == 0 {
			_, err = a.nodes[0].Recover(a.ctx, engine.Recovery{AcceptPartial: true})
			require.NoError(a.t, err)
			time.Sleep(5 * time.Minute)
			ctx := query.ForRequest(a.ctx)
			_, err = a.nodes[0].FindLabels(ctx, labels.Query{Starts: []string{""}, Limit: 100})
			require.NoError(a.t, err)
			require.Equal(a.t, "loss", query.GapsOf(ctx).String())
			labeler.SetDown(false)
			a.within(5*time.Minute, "the end of the loss", isWhole)
		}
		labeler.SetDown(false)
		a.within(5*time.Minute, "the labels' return", hasAll)
		a.within(5*time.Minute, "the refill", isWhole)
	})
}
