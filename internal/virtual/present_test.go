package virtual

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/feed"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/store"
)

// In each of these a shard goes back in time, and the rest of the cluster does not.
var presentStories = []func(*archived){
	feedAfterLostErasures, widenedSinceTheBackup, narrowedSinceTheBackup, appDroppedSinceTheBackup, appDroppedAndNoShardKnows,
	consumerMadeAnew, trustedBeforeTheLoss, appLogAfterAnEmptyStart, onlyOldCopiesKnow,
}

func TestARecoveredShardJoinsThePresent(t *testing.T) {
	playSeeds(t, "TestPresentChild", len(presentStories))
}

func TestPresentChild(t *testing.T) {
	withBucket(t, func(a *archived) {
		a.cfg.Shards, a.cfg.Replicas = 3, 1
		presentStories[*from%uint64(len(presentStories))](a)
	})
}

func (a *archived) foundAndLoad() {
	a.found("")
	a.commit(0, time.Minute)
	a.awaitBalance()
}

// loseShardOf kills the only node of a repo's shard, and returns the order to recover that from a backup, or else from the hosts.
func (a *archived) loseShardOf(repo int, backup string) engine.Recovery {
	holder := a.awaitBalance().Shards[a.nodes[0].ShardOf(a.did(repo)[0])].Voters[0]
	order := a.lose(a.nodes[slices.IndexFunc(a.nodes, func(n *engine.Node) bool { return n.Cluster().Name() == holder })])
	order.Backup, order.NoBackup = backup, backup == ""
	time.Sleep(5 * time.Second)
	return order
}

func (a *archived) recoverWhole(order engine.Recovery) {
	a.t.Helper()
	ctx, cancel := context.WithTimeout(a.ctx, time.Minute)
	defer cancel()
	_, err := a.nodes[0].Recover(ctx, order)
	require.NoError(a.t, err)
	a.within(10*time.Minute, "the refill", func() bool { return a.nodes[0].PartialShards() == nil })
	for _, n := range a.nodes {
		require.NoError(a.t, errors.Join(n.Cluster().Err(), n.Ready()))
	}
}

func (a *archived) restartWith(change func(*engine.Config)) {
	for i := range a.configs {
		change(&a.configs[i])
	}
	a.restartAll()
	a.awaitBalance()
	time.Sleep(5 * time.Second)
}

// reposAwayFromTheFirstNode returns some of one shard, which that node does not hold.
func (a *archived) reposAwayFromTheFirstNode(least int) []int {
	byShard := map[int][]int{}
	for i := range a.world.NumRepos() {
		s := a.nodes[0].ShardOf(a.did(i)[0])
		if byShard[s] = append(byShard[s], i); len(byShard[s]) == least && !a.nodes[0].Cluster().Holds(s) {
			return byShard[s]
		}
	}
	require.FailNow(a.t, "no shard has so many")
	return nil
}

func (a *archived) eraseWholly(repo int) {
	require.NoError(a.t, a.nodes[0].Erase(a.ctx, a.did(repo)))
	require.NoError(a.t, a.nodes[0].HurryErasures(a.ctx, a.did(repo)))
	a.within(10*time.Minute, "the erasure", func() bool {
		report, _ := a.nodes[0].Erasures().Report(a.ctx, a.did(repo)[0])
		return report.Done
	})
}

// watchHeaders returns the last header that has been written for a shard.
func (a *archived) watchHeaders() func(shard int) store.Header {
	var headers sync.Map
	a.cfg.OnWrite = func(s uint16, batch []byte) {
		if h, found := store.Shard(s).HeaderIn(batch); found {
			headers.Store(int(s), h)
		}
	}
	return func(shard int) store.Header { h, _ := headers.Load(shard); return h.(store.Header) }
}

func feedAfterLostErasures(a *archived) {
	header := a.watchHeaders()
	a.foundAndLoad()
	repos, service := a.reposAwayFromTheFirstNode(3), feed.NewService(a.nodes[0])
	kept := a.did(repos[2])[0]
	bystander, err := service.Open(a.ctx, feed.Options{Since: time.Now()})
	require.NoError(a.t, err)
	defer bystander.Close()
	a.eraseWholly(repos[0])
	a.eraseWholly(repos[1])
	counted := header(a.nodes[0].ShardOf(kept)).Erasures
	a.recoverWhole(a.loseShardOf(repos[0], ""))
	require.NoError(a.t, bystander.Context().Err())

	sub, err := service.Open(a.ctx, feed.Options{Name: "new", From: slices.Repeat(feed.Cursor{changelog.Empty}, a.cfg.Shards), Spec: feed.Spec{Detail: changelog.Full}})
	require.NoError(a.t, err)
	defer sub.Close()
	reader := feed.Read(sub, func(_ int, items []changelog.Item) (has bool, _ error) {
		return slices.ContainsFunc(items, func(item changelog.Item) bool { part, _ := changelog.DecodePart(item.Data); return part.DID == kept }), nil
	})
	for timeout, found := time.After(time.Minute), false; !found; {
		chunk, inTime, err := reader.Next(timeout)
		require.True(a.t, inTime && err == nil, "the repo has not come: %v", err)
		found = chunk.Value
	}
	a.eraseWholly(repos[2])
	require.Greater(a.t, header(a.nodes[0].ShardOf(kept)).Erasures, counted, "the nodes take the erasure for one that they have wiped")
}

func (a *archived) allDIDs() (dids []string) {
	for i := range a.world.NumRepos() {
		dids = append(dids, a.did(i)...)
	}
	return dids
}

func (a *archived) changeScopeAndRecover(want store.Scope, change func(*engine.Config)) {
	header := a.watchHeaders()
	a.foundAndLoad()
	a.save()
	a.restartWith(change)
	a.restartWith(func(c *engine.Config) { c.WholeNetwork = false })
	a.recoverWhole(a.loseShardOf(0, folder))
	require.Equal(a.t, want, header(a.nodes[0].ShardOf(a.did(0)[0])).Scope)
	a.restartWith(func(*engine.Config) {})
	a.commit(0, time.Minute)
}

func widenedSinceTheBackup(a *archived) {
	a.cfg.Chosen, a.cfg.DIDs = true, a.allDIDs()
	a.changeScopeAndRecover(store.WholeNetwork, func(c *engine.Config) { c.Chosen, c.DIDs, c.WholeNetwork = false, nil, true })
}

func narrowedSinceTheBackup(a *archived) {
	a.changeScopeAndRecover(store.ChosenRepos, func(c *engine.Config) { c.Chosen, c.DIDs = true, a.allDIDs() })
}

// dropAnAppAndLoseAShard leaves an order that the shard cannot take while it stands still.
func (a *archived) dropAnAppAndLoseAShard() engine.Recovery {
	a.cfg.Apps = append(a.cfg.Apps, app.Config{Name: "dropped", Version: 1, App: app.Func(hoard)})
	a.foundAndLoad()
	a.save()
	a.restartWith(func(c *engine.Config) { c.Apps = c.Apps[:1] })
	require.NoError(a.t, a.nodes[0].DropApp(a.ctx, "dropped", engine.AllVersions))
	order := a.loseShardOf(0, folder)
	order.Exclusions = &query.Exclusions{Untracked: a.did(0)}
	return order
}

func appDroppedSinceTheBackup(a *archived) {
	a.recoverWhole(a.dropAnAppAndLoseAShard())
	apps, err := a.nodes[0].Apps(a.ctx)
	require.True(a.t, err == nil && len(apps) == 1 && apps[0].Live, "%+v %v", apps, err)
}

// appDroppedAndNoShardKnows takes the operator's word, since the program may lack the app by mistake.
func appDroppedAndNoShardKnows(a *archived) {
	a.cfg.Shards = 1
	order, dropped := a.dropAnAppAndLoseAShard(), make(chan error, 1)
	time.AfterFunc(20*time.Second, func() { dropped <- a.nodes[0].DropApp(a.ctx, "dropped", engine.AllVersions) })
	a.recoverWhole(order)
	require.NoError(a.t, <-dropped)
}

func (a *archived) openEverywhere(o changelog.Opening) (err error) {
	for shard := range a.cfg.Shards {
		_, refusal := a.nodes[0].OpenConsumer(a.ctx, shard, o)
		err = errors.Join(err, refusal)
	}
	return err
}

func consumerMadeAnew(a *archived) {
	a.foundAndLoad()
	require.NoError(a.t, a.openEverywhere(changelog.Opening{Name: "app", Spec: []byte("old")}))
	a.save()
	anew := changelog.Opening{Name: "app", Spec: []byte("new")}
	require.NoError(a.t, errors.Join(a.nodes[0].DropConsumer(a.ctx, "app"), a.openEverywhere(anew)))
	a.recoverWhole(a.loseShardOf(0, folder))
	require.ErrorIs(a.t, a.openEverywhere(anew), changelog.ErrRestored)
	require.NoError(a.t, errors.Join(a.nodes[0].ResumeConsumer(a.ctx, "app"), a.openEverywhere(anew)))
}

func trustedBeforeTheLoss(a *archived) {
	a.foundAndLoad()
	a.restartWith(func(c *engine.Config) {
		require.NoError(a.t, replica.WriteJSON(c.FS, c.Dir, "trusted.json", changelog.PositionAt(time.Now())))
	})
	opening := changelog.Opening{Name: "app"}
	require.ErrorIs(a.t, a.openEverywhere(opening), changelog.ErrRewound)
	a.recoverWhole(a.loseShardOf(0, ""))
	require.NoError(a.t, errors.Join(a.nodes[0].DropConsumer(a.ctx, "app"), a.openEverywhere(opening)))
	a.restartWith(func(*engine.Config) {})
	require.NoError(a.t, a.openEverywhere(opening))
}

func appLogAfterAnEmptyStart(a *archived) {
	a.foundAndLoad()
	a.recoverWhole(a.loseShardOf(0, ""))
	a.within(20*time.Second, "the log", func() bool {
		page, err := a.nodes[0].Reader("hoard").Log(a.ctx, a.nodes[0].ShardOf(a.did(0)[0]), 0, 1, 0)
		return err == nil && page.Head != 0
	})
}

// onlyOldCopiesKnow has one survivor, which is out of touch, so that every shard is refilled.
func onlyOldCopiesKnow(a *archived) {
	a.size, a.cfg.Shards, a.cfg.Replicas = 4, 4, 3
	a.foundAndLoad()
	require.NoError(a.t, a.openEverywhere(changelog.Opening{Name: "dropped"}))
	a.save()
	require.NoError(a.t, a.nodes[0].DropConsumer(a.ctx, "dropped"))
	order := a.lose(a.nodes[1:]...)
	order.Backup, order.NoBackup = folder, false
	time.Sleep(time.Minute)
	report, err := a.nodes[0].Recover(a.ctx, order)
	require.True(a.t, err == nil && len(report.MayBeOld) == 3 && len(report.FromBackup) == 1, "%+v %v", report, err)
	consumers, err := a.nodes[0].Consumers(a.ctx)
	require.NoError(a.t, err)
	require.Empty(a.t, consumers)
}
