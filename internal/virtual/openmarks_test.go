package virtual

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/labels"
	"github.com/larkfeed/atmirror/internal/labels/labelstest"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/sim"
)

// See journal/whole-answers.md.
var openMarkStories = []func(*archived){
	readAfterATrack(1, sumRecords), recoveryLacksListedLabels, recoveryLacksLabelsListedSinceItsBackup, rankingFromBeforeALoadEnds, requestThatReadsAgainMuchLater,
	readAfterATrack(3, sumRecords), readAfterATrack(1, listCounters), readAfterATrack(3, listCounters),
}

func TestAnswersAreMarkedExactlyWhenTheyAreShort(t *testing.T) {
	playSeeds(t, "TestOpenMarksChild", len(openMarkStories))
}

func TestOpenMarksChild(t *testing.T) {
	withBucket(t, func(a *archived) {
		a.cfg.Shards, a.cfg.Replicas = 3, 1
		openMarkStories[*from%uint64(len(openMarkStories))](a)
	})
}

func sumRecords(ctx context.Context, r *query.Reader) error {
	_, err := r.Sum(ctx, [][]byte{[]byte("records")})
	return err
}

func listCounters(ctx context.Context, r *query.Reader) error {
	_, _, err := r.Counters(ctx, query.Range{})
	return err
}

// readAfterATrack asks every node of a whole mirror, of which only one has the repo's shard.
func readAfterATrack(nodes int, read func(context.Context, *query.Reader) error) func(*archived) {
	return func(a *archived) {
		a.size, a.cfg.Shards = nodes, 32
		a.found("")
		a.awaitServed(a.allDIDs()...)
		require.NoError(a.t, a.nodes[0].Untrack(a.ctx, a.did(0)))
		time.Sleep(time.Minute)
		a.within(5*time.Minute, "a whole answer", func() bool { return a.nodes[0].Gaps() == 0 })
		require.NoError(a.t, a.world.Inject(sim.Fault{Kind: "host-down", Host: "all"}))
		time.Sleep(time.Second)
		marks := func() (all []string) {
			for _, n := range a.nodes[:nodes] {
				ctx := query.NotingGaps(a.ctx)
				require.NoError(a.t, read(ctx, n.Reader("hoard")))
				all = append(all, query.GapsOf(ctx).String())
			}
			return all
		}
		require.Equal(a.t, make([]string, nodes), marks())
		time.Sleep(time.Millisecond)
		require.NoError(a.t, a.nodes[0].Track(a.ctx, a.did(0)))
		atOnce := marks()
		time.Sleep(time.Second)
		require.Equal(a.t, slices.Repeat([]string{"unloaded"}, nodes), marks())
		require.Equal(a.t, marks(), atOnce)
	}
}

func recoveryLacksListedLabels(a *archived) {
	const streamed = 200
	outside := a.net.Process(worldMachine)
	a.t.Cleanup(outside.End)
	labeler := labelstest.Start(a.t, outside)
	send := func(i int) { labeler.Send(labelstest.Label{URI: a.did(0)[0], Val: fmt.Sprint("v", i)}) }
	for i := range streamed - 1 {
		send(i)
	}
	labeler.SendSpoilt(func([]byte) []byte { return nil }, labelstest.Label{URI: a.did(0)[0], Val: "listed"})
	send(streamed)
	labeler.Behave(labelstest.Habits{Lists: true})
	a.cfg.Labelers = []string{labeler.DID}
	a.found("")
	a.awaitLabels(streamed + 1)
	order := a.loseShardOf(0, "")
	order.Exclusions = &query.Exclusions{}
	a.recoverWhole(order)
	require.Equal(a.t, streamed+1, a.awaitLabels(0))
}

// recoveryLacksLabelsListedSinceItsBackup goes on in the same run of the stream, so nothing else has the listing read again.
func recoveryLacksLabelsListedSinceItsBackup(a *archived) {
	outside := a.net.Process(worldMachine)
	a.t.Cleanup(outside.End)
	labeler := labelstest.Start(a.t, outside)
	labeler.Behave(labelstest.Habits{Lists: true})
	labeler.Send(labelstest.Label{URI: a.did(0)[0], Val: "streamed"})
	a.cfg.Labelers = []string{labeler.DID}
	a.found("")
	a.awaitBalance()
	repo := a.reposAwayFromTheFirstNode(1)[0]
	a.awaitLabels(1)
	a.save()
	for i := range 200 {
		labeler.Send(labelstest.Label{URI: a.did(repo)[0], Val: fmt.Sprint("v", i)})
	}
	labeler.SendSpoilt(func([]byte) []byte { return []byte("\xff") }, labelstest.Label{URI: a.did(repo)[0], Val: "listed"})
	labeler.Send(labelstest.Label{URI: a.did(repo)[0], Val: "last"})
	a.awaitLabels(203)
	order := a.loseShardOf(repo, folder)
	order.Exclusions = &query.Exclusions{}
	a.recoverWhole(order)
	require.Equal(a.t, 203, a.awaitLabels(0))
}

// awaitLabels returns the size of the first unmarked answer that has so many.
func (a *archived) awaitLabels(least int) (served int) {
	a.within(10*time.Minute, "an answer about labels", func() bool {
		found, err := a.nodes[0].FindLabels(a.ctx, labels.Query{Starts: []string{""}, Limit: 1000})
		served = len(found.Labels)
		return err == nil && a.nodes[0].Gaps() == 0 && served >= least
	})
	return served
}

func rankingFromBeforeALoadEnds(a *archived) {
	a.size, a.cfg.Chosen = 1, true
	a.found("")
	require.NoError(a.t, a.world.Inject(sim.Fault{Kind: "host-down", Host: "all", For: sim.Duration(5 * time.Second)}))
	require.NoError(a.t, a.nodes[0].Track(a.ctx, a.allDIDs()))
	reader, unmarked := a.nodes[0].Reader("hoard"), map[int64]bool{}
	var whole int64
	for end, keep := time.Now().Add(10*time.Minute), 100; keep > 0; time.Sleep(50 * time.Millisecond) {
		require.True(a.t, time.Now().Before(end))
		ctx, before := query.NotingGaps(a.ctx), a.nodes[0].Partial(a.ctx)
		top, err := reader.Top(ctx, query.Ranking{Prefix: []byte("records"), Size: 1})
		require.NoError(a.t, err)
		if whole = 0; len(top.Counters) > 0 {
			whole = top.Counters[0].Value
		}
		if query.GapsOf(ctx) == 0 || before == 0 || top.Gaps == 0 {
			unmarked[whole], keep = true, keep-1
		}
	}
	require.Equal(a.t, map[int64]bool{whole: true}, unmarked, "the unmarked rankings")
	require.Positive(a.t, whole)
}

func requestThatReadsAgainMuchLater(a *archived) {
	a.size, a.cfg.Chosen = 1, true
	a.found("")
	require.NoError(a.t, a.world.Inject(sim.Fault{Kind: "host-down", Host: "all"}))
	a.within(time.Minute, "a whole answer", func() bool { return a.nodes[0].Gaps() == 0 })
	ctx := query.NotingGaps(a.ctx)
	for _, want := range []string{"", "unloaded"} {
		_, err := a.nodes[0].Reader("hoard").Sum(ctx, [][]byte{[]byte("records")})
		require.NoError(a.t, err)
		require.Equal(a.t, want, query.GapsOf(ctx).String())
		require.NoError(a.t, a.nodes[0].Track(a.ctx, a.did(0)))
		time.Sleep(time.Second)
	}
}
