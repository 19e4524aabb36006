package virtual

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/memdisk"
	"github.com/larkfeed/atmirror/internal/memnet"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// In each of these, two of a shard's three nodes confirm some orders, and then lose them.
var cureStories = []struct {
	harms  [2]string // "empty", "old" or "lost"
	bucket bool
}{
	{harms: [2]string{"empty", "empty"}},
	{harms: [2]string{"empty", "lost"}},
	{harms: [2]string{"old", "lost"}},
	{harms: [2]string{"old", "empty"}},
	{harms: [2]string{"empty", "empty"}, bucket: true},
	{harms: [2]string{"old", "lost"}, bucket: true},
	{harms: [2]string{"old", "empty"}, bucket: true},
}

// operator-2 and trust-2.
func TestNoCureLosesAnOrderThatCouldBeKept(t *testing.T) {
	playSeeds(t, "TestCuresChild", len(cureStories))
}

func TestCuresChild(t *testing.T) {
	withBucket(t, func(a *archived) {
		story := cureStories[*from%uint64(len(cureStories))]
		s := a.loseOrders(story.harms, story.bucket)
		t, first, hasOldDisk := a.t, a.nodes[0], slices.Contains(story.harms[:], "old")
		status, err := first.Cluster().Status(a.ctx)
		require.NoError(t, err)
		require.True(t, slices.ContainsFunc(status.Problems, func(p string) bool {
			return strings.Contains(p, "`atmirror cluster recover`") && (hasOldDisk || !strings.Contains(p, "trust-disk"))
		}), status.Problems)
		watching, stop := context.WithCancel(a.ctx)
		defer stop()
		for _, n := range a.nodes {
			go s.watch(watching, t, n)
		}
		if story.bucket || !hasOldDisk { // It does no harm.
			_, err := first.TrustDisks(a.ctx)
			require.NoError(t, err)
			time.Sleep(20 * time.Second)
		}
		if !story.bucket || !hasOldDisk {
			_, err := first.Recover(a.ctx, engine.Recovery{Lost: s.lost, NoBackup: true, Exclusions: pick(story.bucket, nil, &s.list), Confirmed: true})
			require.NoError(t, err)
		}
		a.awaitServed(s.tracked)
		require.Equal(t, query.Exclusions{Erased: []string{s.erased}, Blocked: []string{s.hidden}}, a.exclusions())
	})
}

func TestATrustedDiskMarksLostTracks(t *testing.T) { playSeeds(t, "TestTrustedTracksChild", 2) }

// TestTrustedTracksChild has no bucket, or one that is down.
func TestTrustedTracksChild(t *testing.T) {
	withBucket(t, func(a *archived) {
		s := a.loseOrders([2]string{"old", "lost"}, *from%2 == 0)
		a.bucket.Before(func(context.Context, string, string) error { return errors.New("no answer") })
		_, err := a.nodes[0].TrustDisks(a.ctx)
		require.NoError(a.t, err)
		a.within(time.Minute, "an answer", func() bool { _, err := a.nodes[0].Repo(a.ctx, s.hidden); return err == nil })
		a.within(time.Minute, "the mark", func() bool { return slices.Contains(a.nodes[0].Gaps().Names(), "loss") })
	})
}

// lostOrdersScene has accounts of one shard, and what the operator knows.
type lostOrdersScene struct {
	erased, hidden, tracked string
	list                    query.Exclusions
	lost                    []string
}

func (a *archived) loseOrders(harms [2]string, bucket bool) (s lostOrdersScene) {
	a.size, a.cfg.Shards, a.cfg.Chosen, a.cfg.Backups.To = 5, 5, true, pick(bucket, folder, "")
	a.found("")
	placed, repos := a.awaitBalance(), a.reposOfOneShard(3)
	s.erased, s.hidden, s.tracked = a.did(repos[0])[0], a.did(repos[1])[0], a.did(repos[2])[0]
	require.NoError(a.t, a.nodes[0].Track(a.ctx, []string{s.erased, s.hidden}))
	a.awaitServed(s.erased, s.hidden)
	time.Sleep(5 * time.Second)

	voters := placed.Shards[a.nodes[0].ShardOf(s.erased)].Voters
	holders := slices.DeleteFunc(slices.Clone(a.nodes), func(n *engine.Node) bool { return !slices.Contains(voters, n.Cluster().Name()) })
	old := a.configs[machineOf(holders[0])].FS.(*memdisk.Disk).CrashClone(vfs.CrashCloneCfg{})
	a.kill(holders[2])
	time.Sleep(10 * time.Second)
	require.NoError(a.t, a.nodes[0].Erase(a.ctx, []string{s.erased}))
	require.NoError(a.t, a.nodes[0].Hide(a.ctx, []string{s.hidden}))
	require.NoError(a.t, a.nodes[0].Track(a.ctx, []string{s.tracked}))
	s.list = a.exportedOrders()

	a.kill(holders[0])
	a.kill(holders[1])
	returning := []engine.Config{a.configs[machineOf(holders[2])]}
	returning[0].Net = a.net.Process(machineOf(holders[2]))
	for i, harm := range harms {
		cfg := a.configs[machineOf(holders[i])]
		if cfg.FS, cfg.Net = pick(harm == "old", old, memdisk.New()), a.net.Process(machineOf(holders[i])); harm == "lost" {
			s.lost = append(s.lost, cfg.PeerListen)
		} else {
			returning = append(returning, cfg)
		}
	}
	for i, n := range syncx.Together(returning, func(cfg engine.Config) *engine.Node {
		n, err := engine.Start(a.ctx, cfg)
		assert.NoError(a.t, err)
		return n
	}) {
		a.nodes, a.sockets[n] = append(a.nodes, n), returning[i].Net.(*memnet.Process)
	}
	time.Sleep(20 * time.Second)
	return s
}

func (a *archived) reposOfOneShard(count int) []int {
	byShard := map[int][]int{}
	for i := 0; ; i++ {
		s := a.nodes[0].ShardOf(a.did(i)[0])
		if byShard[s] = append(byShard[s], i); len(byShard[s]) == count {
			return byShard[s]
		}
	}
}

// watch asks a node without a pause, so that some read waits for the shard as it gets a leader.
func (s lostOrdersScene) watch(ctx context.Context, t *testing.T, n *engine.Node) {
	for syncx.Sleep(ctx, 5*time.Millisecond) {
		for _, did := range []string{s.erased, s.hidden} {
			if info, err := n.Repo(ctx, did); err == nil && info.Loaded && info.Status == "" {
				t.Errorf("%s is served again", did)
				return
			}
		}
	}
}
