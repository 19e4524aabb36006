package virtual

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/labels"
	"github.com/larkfeed/atmirror/internal/labels/labelstest"
)

func TestAShardThatIsAwayMissesNoListedLabels(t *testing.T) {
	playSeeds(t, "TestListedLabelsChild", 1)
}

func TestListedLabelsChild(t *testing.T) {
	withBucket(t, func(a *archived) {
		const count = 400
		outside := a.net.Process(worldMachine)
		a.t.Cleanup(outside.End)
		labeler := labelstest.Start(a.t, outside)
		for i := range count {
			labeler.Send(labelstest.Label{URI: a.did(i % a.world.NumRepos())[0], Val: fmt.Sprint("v", i)})
		}
		labeler.Behave(labelstest.Habits{Lists: true, Oldest: count - 1})
		a.cfg.Replicas, a.cfg.Shards, a.cfg.Labelers = 1, 3, []string{labeler.DID}
		a.found("")
		a.awaitBalance()
		time.Sleep(30 * time.Second)
		away := a.holderOf(1)
		a.kill(away)
		time.Sleep(30 * time.Second)
		a.boot(machineOf(away))
		a.within(10*time.Minute, "the labels", func() bool {
			found, err := a.nodes[0].FindLabels(a.ctx, labels.Query{Starts: []string{""}, Limit: 1000})
			require.True(a.t, err != nil || len(found.Labels) == count, "%d labels are served", len(found.Labels))
			return err == nil
		})
	})
}
