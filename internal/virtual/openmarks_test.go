package virtual

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/labels"
	"github.com/larkfeed/atmirror/internal/labels/labelstest"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/sim"
)

// See journal/bugs/open-marks-and-salvages.md.
var openMarkStories = []func(*archived){
	salvageLacksOnlyAnEmptyShard, countAfterATrackInAWholeMirror,
	recoveryLacksListedLabels, recoveryFromANamedSalvage, salvageWithAStaleExport,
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

func (a *archived) expectAnUnmarkedLoss(did string) {
	time.Sleep(5 * time.Minute)
	served, gaps := a.isServed(did), a.nodes[0].Gaps()
	testenv.ExpectFailure(a.t, func(t assert.TestingT) { assert.True(t, served || gaps != 0) })
}

func salvageLacksOnlyAnEmptyShard(a *archived) {
	a.cfg.Chosen = true
	a.found("")
	var elsewhere []string
	for _, did := range a.allDIDs() {
		if a.nodes[0].ShardOf(did) != a.nodes[0].ShardOf(a.did(0)[0]) {
			elsewhere = append(elsewhere, did)
		}
	}
	require.NoError(a.t, a.nodes[0].Track(a.ctx, elsewhere))
	a.awaitServed(elsewhere...)
	exported, err := a.nodes[0].Orders(a.ctx, "", 1000)
	require.NoError(a.t, err)
	a.loseShardOf(0, "")
	a.cfg.Exclusions = exported.Exclusions
	a.salvageAndRestore()
	a.awaitServed(elsewhere...)
	time.Sleep(5 * time.Minute)
	gaps := a.nodes[0].Gaps().Names()
	testenv.ExpectFailure(a.t, func(t assert.TestingT) { assert.NotContains(t, gaps, "loss") })
}

func countAfterATrackInAWholeMirror(a *archived) {
	a.size, a.cfg.Shards = 1, 32
	a.found("")
	a.awaitServed(a.allDIDs()...)
	require.NoError(a.t, a.nodes[0].Untrack(a.ctx, a.did(0)))
	time.Sleep(time.Minute)
	a.within(5*time.Minute, "a whole answer", func() bool { return a.nodes[0].Gaps() == 0 })
	require.NoError(a.t, a.world.Inject(sim.Fault{Kind: "host-down", Host: "all"}))
	time.Sleep(time.Second)
	mark := func() string {
		ctx := query.NotingGaps(a.ctx)
		_, err := a.nodes[0].Reader("hoard").Sum(ctx, [][]byte{[]byte("records")})
		require.NoError(a.t, err)
		return query.GapsOf(ctx).String()
	}
	require.Empty(a.t, mark())
	time.Sleep(time.Millisecond)
	require.NoError(a.t, a.nodes[0].Track(a.ctx, a.did(0)))
	atOnce := mark()
	time.Sleep(time.Second)
	require.Equal(a.t, "unloaded", mark())
	testenv.ExpectFailure(a.t, func(t assert.TestingT) { assert.Equal(t, "unloaded", atOnce) })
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
	served := 0
	answers := func() bool {
		found, err := a.nodes[0].FindLabels(a.ctx, labels.Query{Starts: []string{""}, Limit: 1000})
		served = len(found.Labels)
		return err == nil && a.nodes[0].Gaps() == 0
	}
	hasAll := func() bool { return answers() && served == streamed+1 }
	a.within(10*time.Minute, "the listed label", hasAll)
	order := a.loseShardOf(0, "")
	order.Exclusions = &query.Exclusions{}
	a.recoverWhole(order)
	a.within(10*time.Minute, "an answer", answers)
	first := served
	a.within(10*time.Minute, "the listed label", hasAll)
	testenv.ExpectFailure(a.t, func(t assert.TestingT) { assert.Equal(t, streamed+1, first) })
}

func recoveryFromANamedSalvage(a *archived) {
	a.cfg.Chosen = true
	a.found("")
	require.NoError(a.t, a.nodes[0].Track(a.ctx, a.allDIDs()))
	a.awaitServed(a.allDIDs()...)
	order := a.loseShardOf(0, folder)
	order.Exclusions = &query.Exclusions{}
	a.salvageNow()()
	a.recoverWhole(order)
	a.expectAnUnmarkedLoss(a.did(0)[0])
}

func salvageWithAStaleExport(a *archived) {
	a.cfg.Chosen = true
	a.found("")
	a.awaitBalance()
	repos := a.reposAwayFromTheFirstNode(2)
	early, late := a.did(repos[0]), a.did(repos[1])
	require.NoError(a.t, a.nodes[0].Track(a.ctx, early))
	exported, err := a.nodes[0].Orders(a.ctx, "", 1000)
	require.NoError(a.t, err)
	require.NoError(a.t, a.nodes[0].Track(a.ctx, a.allDIDs()))
	a.awaitServed(a.allDIDs()...)
	a.loseShardOf(repos[0], "")
	a.cfg.Exclusions = exported.Exclusions
	a.salvageAndRestore()
	a.expectAnUnmarkedLoss(late[0])
}
