package virtual

import (
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/internal/version"
	"github.com/larkfeed/atmirror/sim"
)

// See journal/owed-marks.md.
var owedMarkStories = []func(*archived){
	countsDuringOrders(1), countsDuringOrders(3), countsDuringRetries, orderFromBeforeTheRaise,
	missedChangeOfCollections, readsOfARepoThatWaits, trackBeforeThePurgeEnds,
}

func TestMarksFollowOrdersAndSettings(t *testing.T) {
	playSeeds(t, "TestOwedMarksChild", len(owedMarkStories))
}

func TestOwedMarksChild(t *testing.T) {
	withBucket(t, owedMarkStories[*from%uint64(len(owedMarkStories))])
}

// markedCount returns hoard's count of records.
func (a *archived) markedCount(n *engine.Node) (count int64, marks string, _ error) {
	ctx := query.NotingGaps(a.ctx)
	sums, err := n.Reader("hoard").Sum(ctx, [][]byte{[]byte("records")})
	if err != nil {
		return 0, "", err
	}
	return sums[0], query.GapsOf(ctx).String(), nil
}

// firstWholeCount asks the nodes in turn, until an answer has no mark.
func (a *archived) firstWholeCount() int64 {
	for i, end := 0, time.Now().Add(10*time.Minute); ; i++ {
		count, marks, err := a.markedCount(a.nodes[i%len(a.nodes)])
		if err == nil && marks == "" {
			return count
		}
		require.True(a.t, time.Now().Before(end), "the mark %q does not end: %v", marks, err)
		time.Sleep(50 * time.Millisecond)
	}
}

// foundWithASlowApp returns each repo's number of records.
func (a *archived) foundWithASlowApp(fails func(*app.Change) bool) (records []int64) {
	a.cfg.Apps[0].ActiveOnly = true
	a.cfg.Apps[0].App = app.Func(func(ctx context.Context, c *app.Change, b *app.Batch) error {
		if c.Kind != app.Status {
			time.Sleep(300 * time.Millisecond)
		}
		if fails(c) {
			return errors.New("not now")
		}
		return hoard(ctx, c, b)
	})
	a.found("")
	a.awaitServed(a.allDIDs()...)
	for _, did := range a.allDIDs() {
		info, err := a.nodes[0].Repo(a.ctx, did)
		require.NoError(a.t, err)
		records = append(records, info.Records)
	}
	return records
}

func countsDuringOrders(nodes int) func(*archived) {
	return func(a *archived) {
		a.size = nodes
		d := dice{rand.New(rand.NewPCG(*from, 72))}
		records := a.foundWithASlowApp(func(*app.Change) bool { return false })
		var hosts []string
		for _, did := range a.allDIDs() {
			info, err := a.nodes[0].Repo(a.ctx, did)
			require.NoError(a.t, err)
			hosts = append(hosts, info.Host)
		}
		hidden, untracked, hiddenHosts := map[int]bool{}, map[int]bool{}, map[string]bool{}
		for round := range 20 {
			n, i := a.nodes[d.IntN(nodes)], d.IntN(3)
			switch d.IntN(3) {
			case 0:
				hidden[i] = !hidden[i]
				require.NoError(a.t, pick(hidden[i], n.Hide, n.Unhide)(a.ctx, a.did(i)))
			case 1:
				i += 3
				if hiddenHosts[hosts[i]] {
					continue // It would not be fetched until its host is shown.
				}
				untracked[i] = !untracked[i]
				require.NoError(a.t, pick(untracked[i], n.Untrack, n.Track)(a.ctx, a.did(i)))
			case 2:
				hiddenHosts[hosts[i]] = !hiddenHosts[hosts[i]]
				require.NoError(a.t, n.HideHosts(a.ctx, hosts[i:i+1], hiddenHosts[hosts[i]]))
			}
			if d.IntN(8) == 0 {
				a.restartAll()
			}
			var want int64
			for i, count := range records {
				want += pick(hidden[i] || untracked[i] || hiddenHosts[hosts[i]], 0, count)
			}
			require.Equal(a.t, want, a.firstWholeCount(), "round %d", round)
		}
	}
}

func countsDuringRetries(a *archived) {
	a.size = 1
	var failing atomic.Bool
	records := a.foundWithASlowApp(func(c *app.Change) bool { return c.Kind == app.Snapshot && failing.Load() })
	all := a.firstWholeCount()
	require.NoError(a.t, a.nodes[0].Hide(a.ctx, a.did(0)))
	require.Equal(a.t, all-records[0], a.firstWholeCount())
	failing.Store(true)
	require.NoError(a.t, a.nodes[0].Unhide(a.ctx, a.did(0)))
	time.Sleep(time.Second)
	for range 300 {
		_, marks, err := a.markedCount(a.nodes[0])
		require.NoError(a.t, err)
		require.Equal(a.t, "parked", marks)
		time.Sleep(100 * time.Millisecond)
	}
	failing.Store(false)
	require.Equal(a.t, all, a.firstWholeCount())
}

func orderFromBeforeTheRaise(a *archived) {
	a.size, a.cfg.Versions = 1, version.Range{Oldest: version.Oldest, Newest: version.Seventh}
	var slow atomic.Bool
	records := a.foundWithASlowApp(func(c *app.Change) bool {
		if c.Kind == app.Withdraw && slow.Load() {
			time.Sleep(4 * time.Second)
		}
		return false
	})
	all := a.firstWholeCount()
	slow.Store(true)
	require.NoError(a.t, a.nodes[0].Hide(a.ctx, a.did(0)))
	a.restartAllWith(func(c *engine.Config) { c.Versions = version.Program() })
	_, err := a.nodes[0].Cluster().RaiseVersion(a.ctx)
	require.NoError(a.t, err)
	require.NoError(a.t, a.nodes[0].Hide(a.ctx, a.did(0))) // A shard takes up the new version with its next entry.
	require.Equal(a.t, all-records[0], a.firstWholeCount())
	require.NoError(a.t, a.nodes[0].Unhide(a.ctx, a.did(0)))
	require.Equal(a.t, all, a.firstWholeCount())
}

func missedChangeOfCollections(a *archived) {
	a.foundAndLoad()
	a.firstWholeCount()
	away := a.nodes[2]
	whileAway := func(kept []string) context.Context {
		for _, other := range a.nodes[:2] {
			defer a.net.Cut(machineOf(other), machineOf(away))()
			defer a.net.Cut(machineOf(away), machineOf(other))()
		}
		time.Sleep(10 * time.Second)
		require.NoError(a.t, a.nodes[0].SetCollections(a.ctx, kept))
		ctx := query.NotingGaps(a.ctx)
		require.NotEqual(a.t, kept, []string(away.Collections(ctx)))
		return ctx
	}
	awaitReturn := func() {
		a.within(10*time.Minute, "the end of the change", func() bool { return away.Gaps() == 0 })
	}

	ctx := whileAway([]string{posts})
	awaitReturn()
	require.NoError(a.t, sumRecords(ctx, away.Reader("hoard")))
	require.Equal(a.t, "collections", query.GapsOf(ctx).String())

	ctx = query.NotingGaps(a.ctx)
	a.awaitBalance()
	require.Equal(a.t, []string{posts}, []string(away.Collections(ctx)))
	require.NoError(a.t, sumRecords(ctx, away.Reader("hoard")))
	require.Zero(a.t, query.GapsOf(ctx))
	require.ErrorIs(a.t, query.ErrorOf(ctx, query.ErrNotKept), query.ErrNotKept)

	require.NotErrorIs(a.t, query.ErrorOf(whileAway([]string{likes, posts}), query.ErrNotKept), query.ErrNotKept)
}

func readsOfARepoThatWaits(a *archived) {
	a.size, a.cfg.Chosen = 1, true
	require.NoError(a.t, a.world.Inject(sim.Fault{Kind: "host-down", Host: strconv.Itoa(a.world.Repo(0).State().Host)}))
	a.found("")
	a.firstWholeCount()
	require.NoError(a.t, a.nodes[0].Track(a.ctx, a.did(0)))
	reader, ctx := a.nodes[0].Reader("hoard"), query.NotingGaps(a.ctx)
	_, err := reader.Records(ctx, []query.RecordRef{{DID: a.did(0)[0], Path: posts + "/a"}})
	require.NoError(a.t, err)
	require.Equal(a.t, "unloaded", query.GapsOf(ctx).String())
	time.Sleep(time.Second)
	ctx = query.NotingGaps(a.ctx)
	_, err = reader.Log(ctx, 0, 0, 1<<10, 0)
	require.NoError(a.t, err)
	require.Equal(a.t, "unloaded", query.GapsOf(ctx).String())
}

func trackBeforeThePurgeEnds(a *archived) {
	a.size = 1
	a.foundWithASlowApp(func(*app.Change) bool { return false })
	all := a.firstWholeCount()
	require.NoError(a.t, a.world.Inject(sim.Fault{Kind: "host-down", Host: "all"}))
	require.NoError(a.t, a.nodes[0].Untrack(a.ctx, a.did(0)))
	require.NoError(a.t, a.nodes[0].Track(a.ctx, a.did(0)))
	time.Sleep(10 * time.Second)
	count, marks, err := a.markedCount(a.nodes[0])
	require.NoError(a.t, err)
	testenv.ExpectFailure(a.t, func(t assert.TestingT) { assert.True(t, count == all || marks != "") })
}
