package virtual

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim"
)

func TestAnUnfinishedFirstListingMarksAnswers(t *testing.T) {
	playSeeds(t, "TestFirstListingChild", 1)
}

func TestFirstListingChild(t *testing.T) {
	withBucket(t, func(a *archived) {
		slow, others := a.world.Repo(0).State().Host, []string{}
		for i := range a.world.NumRepos() {
			if a.world.Repo(i).State().Host != slow {
				others = append(others, a.did(i)...)
			}
		}
		require.NoError(a.t, a.world.Inject(sim.Fault{Kind: "relay-no-list"}))
		require.NoError(a.t, a.world.Inject(sim.Fault{Kind: "host-hang", Name: "last", Host: strconv.Itoa(slow)}))
		a.size = 1
		a.found("")
		a.awaitServed(others...)
		progress, err := a.nodes[0].Progress(a.ctx)
		require.True(a.t, err == nil && progress.Pending+progress.Failing == 0, "%+v %v", progress, err)
		require.Equal(a.t, "unloaded", a.nodes[0].Gaps().String())
		mend(a)
		a.awaitServed(a.allDIDs()...)
		a.within(time.Minute, "a whole answer", func() bool { return a.nodes[0].Gaps() == 0 })
	})
}
