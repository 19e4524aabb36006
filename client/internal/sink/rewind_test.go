package sink

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/client"
)

func TestTheRefusalOfAWorkerWithoutACursorEmptiesNothing(t *testing.T) {
	f, refusal := &Follower{Feed: client.Feed{Replace: true}}, &client.Refusal{Name: "Restored"}
	require.Nil(t, f.PlanRewind(refusal, []string{"saved", ""}, true, true))
	require.True(t, f.PlanRewind(refusal, []string{"saved", "saved"}, true, true).All)
}

func TestOnlyItsOwnWorkerEmptiesAShard(t *testing.T) {
	emptied := client.Lost{Shards: []int{4}}.Cursor("a")
	require.Equal(t, []string{"a", emptied, "a"}, (&Follower{Workers: 3}).Redivide([]string{emptied}))
}
