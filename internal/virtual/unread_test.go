package virtual

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/sim"
)

func TestWhatWasNeverReadMarksAnswers(t *testing.T) {
	playSeeds(t, "TestUnreadChild", 2)
}

func TestUnreadChild(t *testing.T) {
	withBucket(t, pick(*from%2 == 0, hostDownFromTheStart, countAfterATrack))
}

func hostDownFromTheStart(a *archived) {
	require.NoError(a.t, a.world.Inject(sim.Fault{Kind: "relay-no-list"}))
	require.NoError(a.t, a.world.Inject(sim.Fault{Kind: "host-down", Name: "last", Host: strconv.Itoa(a.world.Repo(0).State().Host)}))
	a.size = 1
	a.found("")
	time.Sleep(2 * time.Minute)
	require.Equal(a.t, "unloaded", a.nodes[0].Gaps().String())
	mend(a)
	a.within(10*time.Minute, "a whole answer", func() bool { return a.nodes[0].Gaps() == 0 })
	require.True(a.t, a.isServed(a.did(0)[0]))
}

func countAfterATrack(a *archived) {
	a.size, a.cfg.Shards, a.cfg.Chosen = 1, 32, true
	require.NoError(a.t, a.world.Inject(sim.Fault{Kind: "host-down", Host: strconv.Itoa(a.world.Repo(0).State().Host)}))
	a.found("")
	time.Sleep(10 * time.Second)
	mark := func() string {
		ctx := query.NotingGaps(a.ctx)
		_, err := a.nodes[0].Reader("hoard").Sum(ctx, [][]byte{[]byte("records")})
		require.NoError(a.t, err)
		return query.GapsOf(ctx).String()
	}
	require.Empty(a.t, mark())
	time.Sleep(time.Millisecond)
	require.NoError(a.t, a.nodes[0].Track(a.ctx, a.did(0)))
	require.Equal(a.t, "unloaded", mark())
}
