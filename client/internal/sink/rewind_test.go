package sink

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/client"
)

func TestTheRefusalOfAWorkerWithoutACursorEmptiesNothing(t *testing.T) {
	f, refusal := &Follower{Feed: client.Feed{Replace: true}}, &client.Refusal{Name: "Restored"}
	for _, refusal.Lost = range []*client.Lost{{Shards: []int{0}, Of: 4}, nil} {
		plan := f.PlanRewind(refusal, []string{"saved", "", ",saved", ",empty"}, true, true)
		require.NotNil(t, plan)
		require.Equal(t, Rewind{Cursors: []string{"saved", "empty", "saved,empty", "empty"}, Done: plan.Done}, *plan)
	}
	require.True(t, f.PlanRewind(refusal, []string{"saved", "saved"}, true, true).All)
}

func TestOnlyItsOwnWorkerEmptiesAShard(t *testing.T) {
	emptied := client.Lost{Shards: []int{4}}.Cursor("a")
	require.Equal(t, []string{"a", emptied, "a"}, (&Follower{Workers: 3}).Redivide([]string{emptied}))
}
