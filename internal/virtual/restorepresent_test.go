package virtual

import (
	"errors"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/export"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/sim"
)

var restoreStories = []func(*archived){
	mixedScopes, mixedApps, mixedConsumers, exportDuringTheBackup, backupOfAnAcceptedLoss, salvageOfAnAcceptedLoss, salvageDuringARefill,
	salvageWithoutAShard,
}

func TestARestoreKeepsWhatTheMirrorLastKnew(t *testing.T) {
	playSeeds(t, "TestRestoreChild", len(restoreStories))
}

func TestRestoreChild(t *testing.T) {
	withBucket(t, func(a *archived) {
		a.cfg.Shards, a.cfg.Replicas = 3, 1
		restoreStories[*from%uint64(len(restoreStories))](a)
	})
}

func (a *archived) salvageAndRestore() {
	a.salvageNow()()
	a.killAll()
	a.found(folder)
}

// restoreMixed takes one shard from the last backup, and the others from a salvage.
func (a *archived) restoreMixed() {
	a.loseShardOf(int(*from)%a.world.NumRepos(), "")
	a.salvageAndRestore()
	a.commit(0, time.Minute)
	for _, n := range a.nodes {
		require.NoError(a.t, errors.Join(n.Cluster().Err(), n.Ready()))
	}
}

func mixedScopes(a *archived) {
	a.cfg.Chosen, a.cfg.DIDs = true, a.allDIDs()
	a.foundAndLoad()
	a.save()
	a.cfg.Chosen, a.cfg.DIDs = false, nil
	a.restartWith(func(c *engine.Config) { c.Chosen, c.DIDs, c.WholeNetwork = false, nil, true })
	a.restoreMixed()
	a.restartWith(func(*engine.Config) {})
}

func mixedApps(a *archived) {
	a.cfg.Apps = append(a.cfg.Apps, app.Config{Name: "dropped", Version: 1, App: app.Func(hoard)})
	a.foundAndLoad()
	a.save()
	a.cfg.Apps = a.cfg.Apps[:1]
	a.restartWith(func(c *engine.Config) { c.Apps = a.cfg.Apps })
	require.NoError(a.t, a.nodes[0].DropApp(a.ctx, "dropped", engine.AllVersions))
	a.restoreMixed()
	apps, err := a.nodes[0].Apps(a.ctx)
	require.True(a.t, err == nil && len(apps) == 1 && apps[0].Live, "%+v %v", apps, err)
}

func (a *archived) consumerNames() (names []string) {
	consumers, err := a.nodes[0].Consumers(a.ctx)
	require.NoError(a.t, err)
	for _, c := range consumers {
		names = append(names, c.Name)
	}
	return names
}

func mixedConsumers(a *archived) {
	a.foundAndLoad()
	for _, name := range []string{"anew", "dropped", "kept"} {
		require.NoError(a.t, a.openEverywhere(changelog.Opening{Name: name, Spec: []byte("old")}))
	}
	a.save()
	anew := changelog.Opening{Name: "anew", Spec: []byte("new")}
	require.NoError(a.t, errors.Join(a.nodes[0].DropConsumer(a.ctx, "dropped"), a.nodes[0].DropConsumer(a.ctx, "anew"), a.openEverywhere(anew)))
	a.restoreMixed()
	require.ElementsMatch(a.t, []string{"anew", "kept"}, a.consumerNames())
	require.NoError(a.t, errors.Join(a.nodes[0].ResumeConsumer(a.ctx, "anew"), a.openEverywhere(anew)))
}

func exportDuringTheBackup(a *archived) {
	a.foundAndLoad()
	for _, name := range []string{export.TemporaryPrefix + "ABCDEFGH", "export-POSTGRES"} {
		require.NoError(a.t, a.openEverywhere(changelog.Opening{Name: name}))
	}
	a.save()
	a.killAll()
	a.found(folder)
	require.Equal(a.t, []string{"export-POSTGRES"}, a.consumerNames())
}

// loadAndLoseAHost returns the count of records.
func (a *archived) loadAndLoseAHost() int64 {
	a.foundAndLoad()
	want := a.firstCount(time.Second)
	require.NoError(a.t, a.world.Inject(sim.Fault{Kind: "host-down", Name: "last", Host: strconv.Itoa(a.world.Repo(0).State().Host)}))
	return want
}

func (a *archived) recoverWithoutAHost() int64 {
	want := a.loadAndLoseAHost()
	order := a.loseShardOf(0, "")
	_, err := a.nodes[0].Recover(a.ctx, order)
	require.NoError(a.t, err)
	return want
}

// awaitARefillWithoutAHost allows for the 15 minutes after which a host is given up, and for the refill's next poll.
func (a *archived) awaitARefillWithoutAHost() {
	a.within(15*time.Minute+5*time.Second, "the end of the refill", func() bool {
		time.Sleep(time.Second)
		s, _ := a.nodes[0].Cluster().Status(a.ctx)
		return s.Balanced
	})
}

func (a *archived) requireLossUntilMended(want int64) {
	a.awaitBalance()
	require.True(a.t, slices.Contains(a.nodes[0].Gaps().Names(), "loss"))
	mend(a)
	a.within(10*time.Minute, "the end of the loss", func() bool { return a.nodes[0].Gaps() == 0 })
	require.Equal(a.t, want, a.firstCount(time.Second))
}

func backupOfAnAcceptedLoss(a *archived) {
	want := a.recoverWithoutAHost()
	acceptPartial(a)
	a.save()
	a.killAll()
	a.found(folder)
	a.requireLossUntilMended(want)
}

func salvageWithoutAShard(a *archived) {
	want := a.loadAndLoseAHost()
	a.loseShardOf(0, "")
	a.cfg.Exclusions.Erased = []string{}
	a.salvageAndRestore()
	a.requireLossUntilMended(want)
}

func salvageOfAnAcceptedLoss(a *archived) {
	want := a.recoverWithoutAHost()
	acceptPartial(a)
	a.salvageAndRestore()
	a.requireLossUntilMended(want)
}

func salvageDuringARefill(a *archived) {
	want := a.recoverWithoutAHost()
	a.salvageAndRestore()
	a.awaitARefillWithoutAHost()
	_, err := a.nodes[0].Reader("hoard").Sum(a.ctx, [][]byte{[]byte("records")})
	require.ErrorIs(a.t, err, query.ErrLoading)
	mend(a)
	require.Equal(a.t, want, a.firstCount(10*time.Minute))
}
