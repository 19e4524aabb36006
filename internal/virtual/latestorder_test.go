package virtual

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/memdisk"
	"github.com/larkfeed/atmirror/internal/query"
)

func TestLatestOrderSeeds(t *testing.T) { playSeeds(t, "TestLatestOrderChild", 4) }

// TestLatestOrderChild mixes every order with backups and losses, beside a mirror that loses nothing.
func TestLatestOrderChild(t *testing.T) { playOrders(t, false) }

func TestLatestSettingsSeeds(t *testing.T) { playSeeds(t, "TestLatestSettingsChild", 2) }

// TestLatestSettingsChild also changes the collections and the scope.
func TestLatestSettingsChild(t *testing.T) { playOrders(t, true) }

func playOrders(t *testing.T, withSettings bool) {
	withBucket(t, func(a *archived) {
		d := dice{rand.New(rand.NewPCG(*from, 45))}
		a.cfg.Replicas, a.cfg.Shards, a.cfg.Chosen = 1, 3, *from%2 == 0
		a.cfg.Backups.To, a.cfg.Backups.Every = folder, 24*time.Hour
		a.found("")
		a.awaitBalance()
		m := &lossless{archived: a, withSettings: withSettings}
		for range 4 {
			m.giveSome(d)
			a.awaitRefill() // A backup is refused until then.
			a.save()
			disks, uploads, saved := a.copyDisks(), a.copyUploads(), m.collections
			m.giveSome(d)
			uploads()
			switch loss := d.IntN(3); {
			case loss == 0 || len(a.nodes) < 3:
				a.t.Log("a restore")
				a.killAll()
				a.found(folder)
				m.collections = saved
			case loss == 1:
				a.t.Log("old disks")
				spared := d.IntN(3)
				disks(a.nodes[spared:]...)
				m.collections = pick(spared == 0, saved, m.collections)
			default:
				a.t.Log("a recovery")
				lost := a.holderOf(d.IntN(2))
				name := lost.Cluster().Name()
				a.kill(lost)
				time.Sleep(10 * time.Second)
				_, err := a.nodes[0].Recover(a.ctx, engine.Recovery{Lost: []string{name}, NoBackup: d.IntN(3) == 0, Confirmed: true})
				require.NoError(a.t, err)
			}
			m.check()
			a.awaitBalance()
		}
		a.awaitRefill()
		m.check()
	})
}

const losslessAccounts = 6

// lossless is what the confirmed orders amount to.
type lossless struct {
	*archived
	accounts [losslessAccounts]struct{ erased, untracked, hidden, chosen bool }
	hosts    [2]bool

	withSettings bool
	collections  []string
}

var losslessHosts = []string{"https://a.example", "https://b.example"}

func (m *lossless) changeSettings(d dice) {
	if d.IntN(2) == 0 {
		m.cfg.Chosen, m.cfg.WholeNetwork = !m.cfg.Chosen, m.cfg.Chosen
		m.restartAllWith(func(c *engine.Config) { c.Chosen, c.WholeNetwork = m.cfg.Chosen, m.cfg.WholeNetwork })
		m.awaitBalance()
	}
	m.collections = oneOf(d, nil, []string{"app.bsky.feed.like"}, []string{"app.bsky.feed.*"}, []string{"app.bsky.graph.follow"})
	require.NoError(m.t, oneOf(d, m.nodes...).SetCollections(m.ctx, pick(m.collections == nil, []string{"*"}, m.collections)))
}

func (m *lossless) checkSettings() {
	m.within(10*time.Minute, "the collections", func() bool {
		p, err := m.nodes[0].Progress(m.ctx)
		return err == nil && !p.Kept.Changing && slices.Equal(p.Kept.Collections, m.collections)
	})
	for _, n := range m.nodes {
		require.NoError(m.t, n.Cluster().Err())
	}
}

func (m *lossless) giveSome(d dice) {
	if m.withSettings {
		m.changeSettings(d)
	}
	for range 12 {
		i, n := d.IntN(losslessAccounts), oneOf(d, m.nodes...)
		account, did := &m.accounts[i], m.did(i)
		var err error
		switch order := d.IntN(8); {
		case order < 2 && account.erased:
			m.awaitErasure(did[0])
			err, account.erased, account.untracked = n.Unerase(m.ctx, did), false, true
		case order == 0:
			err, account.erased = n.Erase(m.ctx, did), true
		case order < 4:
			err, account.untracked, account.chosen = n.Track(m.ctx, did), false, true
		case order == 4:
			err, account.untracked = n.Untrack(m.ctx, did), true
		case order < 7:
			account.hidden = !account.hidden
			err = pick(account.hidden, n.Hide, n.Unhide)(m.ctx, did)
		default:
			m.hosts[i%2] = !m.hosts[i%2]
			err = n.HideHosts(m.ctx, losslessHosts[i%2:][:1], m.hosts[i%2])
		}
		require.NoError(m.t, err)
	}
}

func (m *lossless) check() {
	var want query.Exclusions
	add := func(applies bool, list *[]string, name string) {
		if applies {
			*list = slices.Sorted(slices.Values(append(*list, name)))
		}
	}
	var served []string
	for i, account := range m.accounts {
		did := m.did(i)[0]
		add(account.erased, &want.Erased, did)
		add(account.untracked && !account.erased, &want.Untracked, did)
		add(account.hidden, &want.Blocked, did)
		add(!account.erased && !account.untracked && !account.hidden && (account.chosen || !m.cfg.Chosen), &served, did)
	}
	for i, hidden := range m.hosts {
		add(hidden, &want.BlockedHosts, losslessHosts[i])
	}
	m.awaitResumedErasures()
	require.Equal(m.t, want, m.exclusions())
	if m.awaitServed(served...); m.withSettings {
		m.checkSettings()
	}
}

// awaitResumedErasures gives five seconds to the erasures that an older copy had under way, and that have since been lifted.
// A lifting takes effect only once its erasure has ended.
func (m *lossless) awaitResumedErasures() {
	m.within(5*time.Second, "the end of the lifted erasures", func() bool {
		for i, account := range m.accounts {
			if report, err := m.nodes[0].Erasures().Report(m.ctx, m.did(i)[0]); !account.erased && err == nil && report.WaitingFor != "" {
				return false
			}
		}
		return true
	})
}

func (a *archived) isServed(did string) bool {
	info, err := a.nodes[0].Repo(a.ctx, did)
	return err == nil && info.Loaded && info.Status == ""
}

func (a *archived) awaitServed(dids ...string) {
	defer func() {
		for _, did := range dids {
			if a.t.Failed() {
				info, err := a.nodes[0].Repo(a.ctx, did)
				a.t.Logf("%s: %+v, %v", did, info, err)
			}
		}
	}()
	for _, did := range dids {
		a.within(10*time.Minute, "serving "+did, func() bool { return a.isServed(did) })
	}
}

func (a *archived) awaitRefill() {
	for deadline := time.Now().Add(10 * time.Minute); a.nodes[0].PartialShards() != nil; time.Sleep(200 * time.Millisecond) {
		if time.Now().After(deadline) {
			report, err := a.nodes[0].Recover(a.ctx, engine.Recovery{})
			require.FailNow(a.t, "the refill took over ten minutes", "%v %v", report.Refilling, err)
		}
	}
}

func (a *archived) awaitErasure(did string) {
	a.within(time.Hour, "the erasure", func() bool {
		report, err := a.nodes[0].Erasures().Report(a.ctx, did)
		return err == nil && report.WaitingFor == ""
	})
}

func (a *archived) holderOf(shard int) *engine.Node {
	name := a.awaitBalance().Shards[shard].Voters[0]
	return a.nodes[slices.IndexFunc(a.nodes, func(n *engine.Node) bool { return n.Cluster().Name() == name })]
}

// copyDisks returns what restarts the cluster, with some nodes on their disks as they are now.
func (a *archived) copyDisks() (goBack func(...*engine.Node)) {
	disks := map[int]vfs.FS{}
	for _, n := range a.nodes {
		disks[machineOf(n)] = a.configs[machineOf(n)].FS.(*memdisk.Disk).CrashClone(vfs.CrashCloneCfg{})
	}
	return func(nodes ...*engine.Node) {
		old := map[string]vfs.FS{}
		for _, n := range nodes {
			old[n.Cluster().Name()] = disks[machineOf(n)]
		}
		a.restartAllWith(func(cfg *engine.Config) { cfg.FS = pick(old[cfg.PeerListen] != nil, old[cfg.PeerListen], cfg.FS) })
		time.Sleep(90 * time.Second)
	}
}

// restartAllWith is restartAll with a lasting change of the nodes' settings.
func (a *archived) restartAllWith(change func(*engine.Config)) {
	for _, n := range a.nodes {
		change(&a.configs[machineOf(n)])
	}
	a.restartAll()
}

// copyUploads returns what has the present uploads of exclusions arrive once more, late.
func (a *archived) copyUploads() (repeat func()) {
	keys, objects := a.keys("exclusions/"), map[string][]byte{}
	for _, key := range keys {
		objects[key] = a.object(key)
	}
	return func() {
		for _, key := range keys {
			require.NoError(a.t, a.bucket.Put(a.ctx, key, bytes.NewReader(objects[key])))
		}
	}
}

var orderStories = []func(*archived){firstShardGoesBack, scheduleAfterARestore, ordersWhileTheStoreIsDown, manyUploads, backupDuringAnErasure, joinWhileAShardIsDown}

func TestTheLatestOrderHolds(t *testing.T) { playSeeds(t, "TestOrderStoriesChild", len(orderStories)) }

func TestOrderStoriesChild(t *testing.T) {
	withBucket(t, orderStories[*from%uint64(len(orderStories))])
}

func firstShardGoesBack(a *archived) {
	a.cfg.Replicas, a.cfg.Shards = 1, 3
	a.found("")
	a.commit(0, time.Minute)
	a.awaitBalance()
	goBack := a.copyDisks()
	var healthy []string
	for i := range a.world.NumRepos() {
		if a.nodes[0].Cluster().ShardOf(a.did(i)[0]) != 0 {
			healthy = append(healthy, a.did(i)...)
		}
	}
	standing := query.Exclusions{Untracked: healthy[:1], Erased: healthy[2:3]}
	require.NoError(a.t, a.nodes[0].Exclude(a.ctx, standing))
	a.restartAllWith(func(cfg *engine.Config) { cfg.Exclusions = standing })
	a.awaitErasure(healthy[2])
	require.NoError(a.t, errors.Join(a.nodes[0].Unerase(a.ctx, standing.Erased), a.nodes[0].Track(a.ctx, standing.Erased)))
	info, err := a.nodes[0].Repo(a.ctx, healthy[1])
	require.NoError(a.t, errors.Join(err, a.nodes[0].Track(a.ctx, healthy[:1]), a.nodes[0].HideHosts(a.ctx, []string{info.Host}, true)))
	goBack(a.holderOf(0))
	require.False(a.t, a.isServed(healthy[1]))
	require.Equal(a.t, query.Exclusions{BlockedHosts: []string{info.Host}}, a.exclusions())
}

func joinWhileAShardIsDown(a *archived) {
	a.cfg.Replicas, a.cfg.Shards, a.cfg.Exclusions = 1, 3, query.Exclusions{Erased: a.did(0)}
	a.found("")
	a.kill(a.holderOf(1))
	var cancel context.CancelFunc
	a.ctx, cancel = context.WithTimeout(a.ctx, time.Minute)
	defer cancel()
	a.boot(len(a.configs))
}

// excludeFour gives one order of each kind, and returns their liftings.
func (a *archived) excludeFour() (lift func() []error) {
	list := query.Exclusions{Erased: a.did(0), Untracked: a.did(1), Blocked: a.did(2), BlockedHosts: losslessHosts[:1]}
	require.NoError(a.t, a.nodes[0].Exclude(a.ctx, list))
	return func() []error {
		a.awaitErasure(list.Erased[0])
		n := a.nodes[0]
		return []error{n.Unerase(a.ctx, list.Erased), n.Track(a.ctx, append(a.did(0), list.Untracked...)), n.Unhide(a.ctx, list.Blocked), n.HideHosts(a.ctx, list.BlockedHosts, false)}
	}
}

func (a *archived) foundWithSchedule() {
	a.cfg.Shards, a.cfg.Backups.To = 2, folder
	a.found("")
	a.commit(0, time.Minute)
}

func scheduleAfterARestore(a *archived) {
	a.foundWithSchedule()
	lift := a.excludeFour()
	a.save()
	a.killAll()
	a.cfg.Backups.To = ""
	a.found(folder)
	require.NoError(a.t, errors.Join(lift()...))
	a.restartAllWith(func(cfg *engine.Config) { cfg.Backups.To = folder })
	time.Sleep(2 * time.Minute)
	require.Zero(a.t, a.exclusions())
	require.Empty(a.t, a.status().ListError)
}

func ordersWhileTheStoreIsDown(a *archived) {
	a.foundWithSchedule()
	lift := a.excludeFour()
	a.save()
	a.bucket.Before(func(context.Context, string, string) error { return errors.New("no answer") })
	a.restartAll()
	require.NoError(a.t, a.nodes[0].Track(a.ctx, a.did(5)), "it was never excluded")
	for _, err := range lift() {
		require.ErrorIs(a.t, err, backup.ErrNotListed)
	}
	require.Zero(a.t, a.exclusions())
	a.bucket.Before(nil)
	require.NoError(a.t, a.nodes[0].Unerase(a.ctx, a.did(0)), "a repeat")
	time.Sleep(20 * time.Second)
	a.killAll()
	a.found(folder)
	a.awaitServed(slices.Concat(a.did(0), a.did(1), a.did(2))...)
	require.Zero(a.t, a.exclusions())
}

func backupDuringAnErasure(a *archived) {
	a.cfg.Replicas, a.cfg.Shards = 1, 3
	a.cfg.Backups.To, a.cfg.Backups.Every = folder, 24*time.Hour
	a.found("")
	a.awaitBalance()
	m := &lossless{archived: a}
	m.check()
	var dids []string
	for i := range m.accounts {
		dids, m.accounts[i].untracked = append(dids, a.did(i)...), i >= 3
	}
	require.NoError(a.t, a.nodes[0].Erase(a.ctx, dids))
	a.save()
	for _, did := range dids {
		a.awaitErasure(did)
	}
	require.NoError(a.t, a.nodes[0].Unerase(a.ctx, dids))
	require.NoError(a.t, a.nodes[0].Track(a.ctx, dids[:3]))
	lost := a.holderOf(a.nodes[0].Cluster().ShardOf(dids[0]))
	name := lost.Cluster().Name()
	a.kill(lost)
	time.Sleep(10 * time.Second)
	_, err := a.nodes[0].Recover(a.ctx, engine.Recovery{Lost: []string{name}, Confirmed: true})
	require.NoError(a.t, err)
	a.t.Log("still being erased:", len(a.exclusions().Erased))
	m.check()
}

func manyUploads(a *archived) {
	a.foundWithSchedule()
	a.save()
	for i := range 101 {
		require.NoError(a.t, pick(i%2 == 0, a.nodes[0].Hide, a.nodes[0].Unhide)(a.ctx, a.did(0)))
	}
	time.Sleep(2 * time.Minute)
	require.Len(a.t, a.keys("exclusions/"), a.cfg.Shards)
	a.killAll()
	a.found(folder)
	require.Equal(a.t, query.Exclusions{Blocked: a.did(0)}, a.exclusions())
}
