package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/query"
)

// A way of going back is given the order to recover a lost shard, with its list.
var waysBack = []func(*archived, engine.Recovery){
	func(a *archived, order engine.Recovery) {
		a.cfg.Exclusions = *order.Exclusions
		a.salvageAndRestore()
	},
	func(a *archived, order engine.Recovery) {
		a.salvageNow()()
		a.recoverWhole(order)
	},
	func(a *archived, order engine.Recovery) {
		order.Backup, order.NoBackup = "", true
		a.recoverWhole(order)
	},
}

var listsOfTracks = []string{"none", "stale", "fresh", "schedule"}

func TestLostTracksAreMarkedUntilTheBucketOrTheOperatorKnowsBetter(t *testing.T) {
	playSeeds(t, "TestLostTracksChild", len(waysBack)*len(listsOfTracks))
}

func (a *archived) exportedOrders() query.Exclusions {
	exported, err := a.nodes[0].Orders(a.ctx, "", 1000)
	require.NoError(a.t, err)
	return exported.Exclusions
}

func (a *archived) requireLostTracks(lost bool) {
	a.t.Helper()
	a.within(5*time.Minute, "the end of the other gaps", func() bool { return a.nodes[0].Gaps().String() == pick(lost, "loss", "") })
	report, err := a.nodes[0].Recover(a.ctx, engine.Recovery{})
	require.NoError(a.t, err)
	require.Equal(a.t, lost, report.LosesTracks)
}

func TestLostTracksChild(t *testing.T) {
	withBucket(t, func(a *archived) {
		t, goBack, list := a.t, waysBack[*from%uint64(len(waysBack))], listsOfTracks[*from%uint64(len(listsOfTracks))]
		a.cfg.Shards, a.cfg.Replicas, a.cfg.Chosen, a.cfg.Backups.To = 3, 1, true, pick(list == "schedule", folder, "")
		a.found("")
		a.awaitBalance()
		repos := a.reposAwayFromTheFirstNode(2)
		require.NoError(t, a.nodes[0].Track(a.ctx, a.did(repos[0])))
		given := pick(list == "stale", a.exportedOrders(), query.Exclusions{Erased: []string{}})
		require.NoError(t, a.nodes[0].Track(a.ctx, a.allDIDs()))
		a.awaitServed(a.allDIDs()...)
		want := a.firstCount(time.Second)
		given = pick(list == "fresh", a.exportedOrders(), given)
		order := a.loseShardOf(repos[0], folder)
		order.Exclusions = &given
		goBack(a, order)

		if list != "schedule" {
			require.Contains(t, a.nodes[0].Gaps().Names(), pick(a.nodes[0].Gaps().String() == "unknown", "unknown", "loss"))
			time.Sleep(5 * time.Minute)
			require.Equal(t, list == "fresh", a.isServed(a.did(repos[1])[0]))
			require.NoError(t, a.nodes[0].Track(a.ctx, a.allDIDs()))
			a.requireLostTracks(true)
			_, err := a.nodes[0].Recover(a.ctx, engine.Recovery{AllTracked: true})
			require.NoError(t, err)
		}
		a.awaitServed(a.allDIDs()...)
		a.requireLostTracks(false)
		require.Equal(t, want, a.firstCount(time.Second))
	})
}

var trackStories = []func(*archived){markOutlastsALaterSchedule, retrackFromBeforeOrdersHadPlaces, orderThroughANodeWithoutTheSchedule}

func TestOrdersThatTheBucketMayLack(t *testing.T) {
	playSeeds(t, "TestTrackStoriesChild", len(trackStories))
}

func TestTrackStoriesChild(t *testing.T) {
	withBucket(t, func(a *archived) {
		a.cfg.Shards = 3
		trackStories[*from%uint64(len(trackStories))](a)
	})
}

func markOutlastsALaterSchedule(a *archived) {
	a.cfg.Chosen = true
	a.found("")
	a.save()
	require.NoError(a.t, a.nodes[0].Track(a.ctx, a.allDIDs()))
	a.killAll()
	a.found(folder)
	a.requireLostTracks(true)
	a.cfg.Backups.To = folder
	a.restartWith(func(c *engine.Config) { c.Backups.To = folder })
	time.Sleep(3 * time.Minute)
	a.killAll()
	a.found(folder)
	a.requireLostTracks(true)
}

// The backup has the untrack, and the export has the row that the account got at the raise.
func retrackFromBeforeOrdersHadPlaces(a *archived) {
	a.cfg.Chosen, a.cfg.Replicas = true, 1
	a.found("")
	a.awaitBalance()
	repo := a.reposAwayFromTheFirstNode(1)[0]
	early := func(status orders.Status) *query.Exclusions {
		return &query.Exclusions{Orders: []orders.Order{{Status: status, Name: a.did(repo)[0], Place: orders.Earliest}}}
	}
	require.NoError(a.t, a.nodes[0].Exclude(a.ctx, *early(orders.Untracked)))
	a.save()
	order := a.loseShardOf(repo, folder)
	order.Exclusions = early(orders.Added)
	a.recoverWhole(order)
	a.awaitServed(a.did(repo)...)
}

func orderThroughANodeWithoutTheSchedule(a *archived) {
	a.foundWithSchedule()
	a.save()
	schedule := func(on ...int) {
		for i, n := range a.nodes {
			a.configs[machineOf(n)].Backups.To = pick(len(on) > 0 && on[0] == i, folder, "")
		}
		a.restartWith(func(*engine.Config) {})
	}
	schedule(2)
	require.NoError(a.t, a.nodes[0].Erase(a.ctx, a.did(0)))
	kept, err := backup.KeptExclusions(a.ctx, a.bucket.Open, []string{folder}, a.nodes[0].ClusterID())
	require.NoError(a.t, err)
	require.Equal(a.t, a.did(0), orders.List{Orders: kept.Orders}.WithoutPlaces().Erased)

	schedule()
	require.NoError(a.t, a.nodes[0].Hide(a.ctx, a.did(1)), "every node says that the schedule has ended")
	a.restartWith(func(c *engine.Config) { c.Backups.To = folder })
	schedule(2)
	a.kill(a.nodes[2])
	time.Sleep(10 * time.Second)
	require.ErrorIs(a.t, a.nodes[0].Hide(a.ctx, a.did(2)), backup.ErrNotListed)
}
