package virtual

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/backup/archive"
	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/memdisk"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
)

var oldCopyStories = []func(*archived){
	plannedByAStaleNode, plannedOutOfReach, oldVotersAreUp, onlyAnOldCopy, damagedLatestCopy, calledByAClusterThatEnds,
	laterSalvageWithAHole,
}

func TestRecoveryWithAnOldCopy(t *testing.T) { playSeeds(t, "TestOldCopyChild", len(oldCopyStories)) }

func TestOldCopyChild(t *testing.T) { withBucket(t, oldCopyStories[*from%uint64(len(oldCopyStories))]) }

// boot starts a machine on its disk, or on an empty one if it is the next.
func (a *archived) boot(machine int) *engine.Node {
	if machine == len(a.configs) {
		cfg := a.configs[machine-1]
		cfg.FS, cfg.PeerListen = memdisk.New(), peerAddress(machine)
		a.configs = append(a.configs, cfg)
	}
	cfg, process := a.configs[machine], a.net.Process(machine)
	cfg.Net = process
	n, err := engine.Start(a.ctx, cfg)
	require.NoError(a.t, err)
	a.nodes, a.sockets[n] = append(a.nodes, n), process
	return n
}

// lose kills nodes, and returns the order to give them up.
func (a *archived) lose(nodes ...*engine.Node) engine.Recovery {
	order := engine.Recovery{Exclusions: &query.Exclusions{}, NoBackup: true, Confirmed: true}
	for _, n := range slices.Clone(nodes) {
		order.Lost = append(order.Lost, n.Cluster().Name())
		a.kill(n)
	}
	return order
}

// growWithoutTheFirst has machines 3 and 4 join while machine 0 is down. It returns a repo of a shard that has moved to both, and its voters.
func (a *archived) growWithoutTheFirst() (did string, voters []string) {
	a.cfg.Shards, a.cfg.DeadAfter = 8, 20*time.Second
	a.found("")
	a.commit(0, time.Minute)
	a.kill(a.nodes[0])
	a.boot(3)
	a.boot(4)
	time.Sleep(2 * time.Minute)
	status, err := a.nodes[0].Cluster().Status(a.ctx)
	require.NoError(a.t, err)
	for i := range a.world.NumRepos() {
		did = a.did(i)[0]
		if voters = status.Shards[a.nodes[0].Cluster().ShardOf(did)].Voters; slices.Contains(voters, peerAddress(3)) && slices.Contains(voters, peerAddress(4)) {
			return did, voters
		}
	}
	require.FailNow(a.t, "no shard has moved to both")
	return "", nil
}

func (a *archived) requireHidden(did string, nodes ...*engine.Node) {
	a.t.Helper()
	for _, n := range nodes {
		info, err := n.Repo(a.ctx, did)
		require.NoError(a.t, err)
		require.False(a.t, info.Active)
	}
}

func plannedByAStaleNode(a *archived) {
	did, _ := a.growWithoutTheFirst()
	require.NoError(a.t, a.nodes[0].Exclude(a.ctx, query.Exclusions{Blocked: []string{did}}))
	order := a.lose(a.nodes[:2]...)
	time.Sleep(5 * time.Second)
	stale := a.boot(0)
	report, err := stale.Recover(a.ctx, order)
	require.NoError(a.t, err)
	require.NotContains(a.t, report.FromCopy, stale.Cluster().ShardOf(did))
	require.Empty(a.t, report.MayBeOld)
	a.awaitBalance()
	a.requireHidden(did, a.nodes...)
}

// plannedOutOfReach cannot know better. The nodes that it has overlooked keep what they have.
func plannedOutOfReach(a *archived) {
	did, _ := a.growWithoutTheFirst()
	require.NoError(a.t, a.nodes[0].Exclude(a.ctx, query.Exclusions{Blocked: []string{did}}))
	order := a.lose(a.nodes[:2]...)
	mends := []func(){a.net.Cut(3, 0), a.net.Cut(4, 0)}
	stale := a.boot(0)
	_, err := stale.Recover(a.ctx, order)
	require.NoError(a.t, err)
	for _, mend := range mends {
		mend()
	}
	time.Sleep(time.Minute)
	a.requireHidden(did, a.nodes[:2]...)
	order.Lost = append(order.Lost, a.lose(stale).Lost...)
	_, err = a.nodes[0].Recover(a.ctx, order)
	require.NoError(a.t, err)
	a.requireHidden(did, a.nodes...)
}

// oldVotersAreUp loses all three nodes of a shard. The two that are left once had it.
func oldVotersAreUp(a *archived) {
	_, voters := a.growWithoutTheFirst()
	order := a.lose(slices.DeleteFunc(slices.Clone(a.nodes), func(n *engine.Node) bool { return !slices.Contains(voters, n.Cluster().Name()) })...)
	a.boot(0)
	time.Sleep(10 * time.Second)
	_, err := a.nodes[0].Recover(a.ctx, order)
	require.NoError(a.t, err)
	a.commit(0, 10*time.Minute)
}

func onlyAnOldCopy(a *archived) {
	a.found("")
	a.commit(0, time.Minute)
	a.kill(a.nodes[0])
	a.commit(0, time.Minute)
	order := a.lose(a.nodes...)
	report, err := a.boot(0).Recover(a.ctx, order)
	require.NoError(a.t, err)
	require.Len(a.t, a.nodes[0].PartialShards(), a.cfg.Shards)
	require.Len(a.t, report.MayBeOld, a.cfg.Shards)
	a.within(10*time.Minute, "the refill", func() bool { return a.nodes[0].PartialShards() == nil })
}

// spoilState damages the first shard of a machine that is off.
func (a *archived) spoilState(machine int, did string) {
	db, err := pebbledb.Open(pebbledb.Options{Dir: "/data/data", FS: a.configs[machine].FS, Cache: pebbledb.NewCache(a.cfg.CacheBytes), Logger: a.cfg.Logger})
	require.NoError(a.t, err)
	require.NoError(a.t, db.Set([]byte("\x00\x00s"+did), bytes.Repeat([]byte{0xff}, 30), pebble.NoSync))
	require.NoError(a.t, db.Flush())
	require.NoError(a.t, db.Close())
}

// damagedLatestCopy leaves two copies of five. The later has a state that cannot be read.
func damagedLatestCopy(a *archived) {
	a.size, a.cfg.Shards, a.cfg.Replicas = 5, 1, 5
	a.foundAndLoad()
	time.Sleep(5 * time.Second)
	a.kill(a.nodes[0])
	a.commit(0, time.Minute)
	order := a.lose(a.nodes[1:]...)
	a.kill(a.nodes[0])
	a.spoilState(1, "did:plc:other")
	sound, damaged := a.boot(0), a.boot(1)
	_, err := sound.Recover(a.ctx, order)
	require.ErrorContains(a.t, err, "would replace a sound older one")
	order.Lost = append(order.Lost, a.lose(damaged).Lost...)
	a.recoverWhole(order)
}

// calledByAClusterThatEnds wipes a node that is to found a cluster while the old one still runs.
func calledByAClusterThatEnds(a *archived) {
	a.foundAndLoad()
	a.lose(a.nodes[:2]...)
	time.Sleep(5 * time.Second)
	cfg, process, founded := a.configs[0], a.net.Process(0), make(chan *engine.Node, 1)
	cfg.FS, cfg.Net, cfg.Join = memdisk.New(), process, []string{peerAddress(0)}
	ctx, cancel := context.WithTimeout(a.ctx, 5*time.Minute)
	defer cancel()
	go func() { n, _ := engine.Start(ctx, cfg); founded <- n }()
	time.Sleep(5 * time.Second)
	mends := []func(){a.net.Cut(0, 2), a.net.Cut(2, 0)}
	time.Sleep(2 * time.Minute)
	require.Empty(a.t, founded, "the old cluster is only cut off")
	a.killAll()
	for _, mend := range mends {
		mend()
	}
	n := <-founded
	require.NotNil(a.t, n)
	a.sockets[n] = process
}

// laterSalvageWithAHole has the newest backup be a salvage that lacks a repo and the apps' rows, which a copy has.
func laterSalvageWithAHole(a *archived) {
	a.cfg.Shards = 1
	a.foundAndLoad()
	time.Sleep(5 * time.Second)
	a.kill(a.nodes[0])
	a.commit(0, time.Minute)
	require.NoError(a.t, a.nodes[0].Close())
	order := a.lose(a.nodes...)
	a.spoilState(1, a.did(0)[0])
	var salvage bytes.Buffer
	require.NoError(a.t, a.boot(1).Backups().Salvage(a.ctx, &salvage))
	_, _, loss, err := backup.StoreSalvage(a.ctx, &archive.Archive{Bucket: a.bucket, Address: folder}, &salvage)
	require.True(a.t, err == nil && loss.Holes == 1, "%+v %v", loss, err)
	a.killAll()
	order.Backup, order.NoBackup = folder, false
	report, err := a.boot(0).Recover(a.ctx, order)
	require.NoError(a.t, err)
	require.Equal(a.t, []int{0}, report.FromCopy)
}
