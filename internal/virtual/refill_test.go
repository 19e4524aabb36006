package virtual

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/sim"
)

// A refillStory has a fault hit a repo of a shard that is then lost with all its copies.
type refillStory struct {
	faults   []string
	backup   bool
	alone    bool          // no other shard knows the host
	waitsFor string        // what the mirror says while the fault lasts, if it waits
	lasts    time.Duration // at least
	ends     func(a *archived) (short bool)
	lacks    string // what the mirror says that it has gone on without
}

var refillStories = []refillStory{
	{faults: []string{"host-down"}, waitsFor: "hosts have yet to be listed", lasts: 11 * time.Minute, ends: mend},
	{faults: []string{"unlisted"}},
	{faults: []string{"host-down"}, waitsFor: "hosts have yet to be listed", lasts: 20 * time.Second, ends: acceptPartial},
	{faults: []string{"account-503"}, backup: true, waitsFor: "repos have yet to be fetched", lasts: 20 * time.Second, ends: mend},
	{faults: []string{"unlisted", "relay-list-500"}, waitsFor: "relay's list of repos", lasts: 20 * time.Second, ends: mend},
	{faults: []string{"account-503"}, waitsFor: "repos have yet to be fetched", lasts: time.Minute, ends: persist, lacks: "1 repos could not be fetched"},
	{faults: []string{"host-down"}, waitsFor: "hosts have yet to be listed", lasts: 14 * time.Minute, ends: persist, lacks: "1 hosts could not be listed"},
	{faults: []string{"host-down"}, alone: true, waitsFor: "hosts have yet to be listed", lasts: 14 * time.Minute, ends: persist, lacks: "1 hosts could not be listed"},
}

func persist(*archived) bool { return true }

func mend(a *archived) bool {
	require.NoError(a.t, a.world.End("last"))
	return false
}

func acceptPartial(a *archived) bool {
	_, err := a.nodes[0].Recover(a.ctx, engine.Recovery{AcceptPartial: true})
	require.NoError(a.t, err)
	a.firstCount(time.Second)
	return true
}

func TestRefills(t *testing.T) {
	playSeeds(t, "TestRefillChild", pick(testing.Short(), 3, len(refillStories)))
}

func TestRefillChild(t *testing.T) {
	withBucket(t, func(a *archived) {
		t, story := a.t, refillStories[*from%uint64(len(refillStories))]
		a.size, a.cfg.Shards, a.cfg.Replicas = 2, pick(story.alone, 1, 2), 1
		a.found("")
		a.commit(0, time.Minute)
		victim := int(*from) % a.world.NumRepos()
		for shardOf := a.nodes[0].Cluster().ShardOf; !story.alone && shardOf(a.did(victim)[0]) == shardOf(a.world.Hosts()[a.world.Repo(victim).State().Host].URL); {
			victim = (victim + 1) % a.world.NumRepos() // Something that is left must know that the host had repos.
		}
		lost := a.awaitBalance().Shards[a.nodes[0].Cluster().ShardOf(a.did(victim)[0])].Voters
		order := engine.Recovery{Lost: lost, NoBackup: !story.backup, Exclusions: new(query.Exclusions), Confirmed: true}
		if story.backup {
			a.save()
			order.Backup = folder
		}
		require.NoError(t, a.world.Inject(sim.Fault{Kind: "rewrite", Count: 30, Silent: true, Repo: strconv.Itoa(victim)}))
		isCurrent := func() bool {
			info, _ := a.nodes[0].Repo(a.ctx, a.did(victim)[0])
			return info.Rev == atp.Rev(a.world.Repo(victim).State().Rev)
		}
		time.Sleep(time.Second)
		a.within(time.Minute, "the repair", isCurrent)
		want := a.firstCount(time.Second)
		for i, kind := range story.faults {
			name := pick(i == len(story.faults)-1, "last", "")
			require.NoError(t, a.world.Inject(sim.Fault{Kind: kind, Name: name, Repo: strconv.Itoa(victim), Host: strconv.Itoa(a.world.Repo(victim).State().Host)}))
		}
		a.kill(a.nodes[slices.IndexFunc(a.nodes, func(n *engine.Node) bool { return n.Cluster().Name() == lost[0] })])
		time.Sleep(5 * time.Second)
		node := a.nodes[0]
		_, err := node.Recover(a.ctx, order)
		require.NoError(t, err)

		short := false
		if story.waitsFor != "" {
			time.Sleep(story.lasts)
			_, err = node.Reader("hoard").Sum(a.ctx, [][]byte{[]byte("records")})
			require.ErrorIs(t, err, query.ErrLoading)
			report, err := node.Recover(a.ctx, engine.Recovery{})
			require.NoError(t, err)
			require.Contains(t, fmt.Sprint(report.Refilling), story.waitsFor)
			short = story.ends(a)
		}
		count := a.firstCount(pick(story.waitsFor == "", 20*time.Second, 10*time.Minute))
		require.True(t, (count == want && isCurrent()) != short, "the count is %d, of %d", count, want)
		a.requireLack(story.lacks)
	})
}

// requireLack checks that the mirror says what its shards lack, until that is accepted.
func (a *archived) requireLack(lacks string) {
	a.t.Helper()
	node := a.nodes[0]
	if lacks != "" {
		require.NotEmpty(a.t, node.PartialShards())
		require.Contains(a.t, fmt.Sprint(a.awaitBalance().Problems), lacks)
		report, err := node.Recover(a.ctx, engine.Recovery{})
		require.NoError(a.t, err)
		require.Contains(a.t, fmt.Sprint(report.Refilling), lacks)
		acceptPartial(a)
	}
	require.Empty(a.t, node.PartialShards())
	require.Empty(a.t, a.awaitBalance().Problems)
}

// firstCount returns the first answer that is no error.
func (a *archived) firstCount(patience time.Duration) int64 {
	a.t.Helper()
	var sums []int64
	a.within(patience, "the refill", func() bool {
		var err error
		sums, err = a.nodes[0].Reader("hoard").Sum(a.ctx, [][]byte{[]byte("records")})
		require.True(a.t, err == nil || errors.Is(err, query.ErrLoading), err)
		return err == nil
	})
	return sums[0]
}
