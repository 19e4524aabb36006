package virtual

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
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
	lacks    string // what the mirror says that it could not get back
	then     func(a *archived) (short bool)
}

var refillStories = []refillStory{
	{faults: []string{"host-down"}, waitsFor: "hosts have yet to be listed", lasts: 11 * time.Minute, ends: mend},
	{faults: []string{"unlisted"}},
	{faults: []string{"host-down"}, waitsFor: "hosts have yet to be listed", lasts: 20 * time.Second, ends: acceptPartial},
	{faults: []string{"account-503"}, backup: true, waitsFor: "repos have yet to be fetched", lasts: 20 * time.Second, ends: mend},
	{faults: []string{"unlisted", "relay-list-500"}, waitsFor: "relay's list of repos", lasts: 20 * time.Second, ends: mend},
	{faults: []string{"account-503"}, waitsFor: "repos have yet to be fetched", lasts: time.Minute, ends: persist, lacks: "1 repos could not be fetched", then: acceptPartial},
	{faults: []string{"host-down"}, waitsFor: "hosts have yet to be listed", lasts: 14 * time.Minute, ends: persist, lacks: "1 hosts could not be listed", then: acceptPartial},
	{faults: []string{"host-down"}, alone: true, waitsFor: "hosts have yet to be listed", lasts: 14 * time.Minute, ends: persist, lacks: "1 hosts could not be listed", then: acceptPartial},
	{faults: []string{"account-503"}, waitsFor: "repos have yet to be fetched", lasts: time.Minute, ends: persist, lacks: "1 repos could not be fetched", then: mend},
	{faults: []string{"host-down"}, waitsFor: "hosts have yet to be listed", lasts: 14 * time.Minute, ends: persist, lacks: "1 hosts could not be listed", then: mend},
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
		if story.lacks != "" { // Its waits have their own limits, which add up to more than a bubble's.
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Hour)
			defer cancel()
			a.ctx = ctx
		}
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
		if story.lacks != "" {
			a.requireLack(story.lacks, a.did(victim)[0])
			short = story.then(a)
		}
		count := a.firstCount(pick(story.waitsFor == "", 20*time.Second, 10*time.Minute))
		require.True(t, (count == want && isCurrent()) != short, "the count is %d, of %d", count, want)
		require.Empty(t, node.PartialShards())
		require.Empty(t, a.awaitBalance().Problems)
		saysLoss := func() bool { return slices.Contains(node.Gaps().Names(), "loss") }
		require.Equal(t, short, saysLoss())
		if short {
			mend(a)
			a.within(time.Hour, "the end of the loss", func() bool { return !saysLoss() })
			require.Equal(t, want, a.firstCount(time.Second))
		}
	})
}

// requireLack checks that the mirror comes to say what its shards lack, and even then gives nothing short.
func (a *archived) requireLack(lacks, lost string) {
	a.t.Helper()
	t, node := a.t, a.nodes[0]
	a.within(10*time.Minute, "the refill", func() bool { return !node.Cluster().Recovered(node.Cluster().ShardOf(lost)).Refilling })
	require.NotEmpty(t, node.PartialShards())
	require.Contains(t, fmt.Sprint(a.awaitBalance().Problems), lacks)
	report, err := node.Recover(a.ctx, engine.Recovery{})
	require.NoError(t, err)
	require.Contains(t, fmt.Sprint(report.Refilling), lacks)

	time.Sleep(8 * time.Minute) // The shard searches again meanwhile.
	reader := node.Reader("hoard")
	_, err = reader.Sum(a.ctx, [][]byte{[]byte("records")})
	assert.ErrorIs(t, err, query.ErrLoading, "Sum")
	_, err = reader.Records(a.ctx, []query.RecordRef{{DID: lost, Path: "app.bsky.feed.post/a"}})
	assert.ErrorIs(t, err, query.ErrLoading, "Records")
	_, err = reader.Repo(a.ctx, lost)
	assert.ErrorIs(t, err, query.ErrLoading, "Repo")
	_, _, err = node.ListRepos(a.ctx, "", 1000)
	assert.ErrorIs(t, err, query.ErrLoading, "ListRepos")
	_, _, err = node.ListReposByCollection(a.ctx, "app.bsky.feed.post", "", 1000)
	assert.ErrorIs(t, err, query.ErrLoading, "ListReposByCollection")
	began := time.Now()
	_, err = node.Backups().Save(a.ctx, folder, false)
	require.Less(t, time.Since(began), 10*time.Minute)
	require.ErrorContains(t, err, "--accept-partial", "Save")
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
