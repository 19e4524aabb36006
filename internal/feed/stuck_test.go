package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/testenv"
)

func TestAShardThatStopsInALargeChangeDoesNotHoldTheOthersUpForEver(t *testing.T) {
	t.Parallel()
	node := newMemNode(t, 2)
	node.load(1, 5000)
	service := NewService(node)
	node.stuck, service.restPatience = true, time.Millisecond
	sub, err := service.Open(t.Context(), Options{Name: "c", Spec: Spec{Detail: changelog.Full}})
	require.NoError(t, err)
	defer sub.Close()
	reader, timeout := Read(sub, passOn), time.After(testenv.Patience)
	for ok := true; ok; {
		_, ok, err = reader.Next(timeout)
	}
	require.ErrorContains(t, err, "in the middle of a change")
}
