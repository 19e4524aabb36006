package firehose

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAConnectionTrailsWhileItReadsWhatOtherNodesHaveDoneWith(t *testing.T) {
	s := New(Config{Shards: 1, After: 100})
	s.time.slice, s.status.LastFrame = time.Hour, time.Now()
	s.Release(0, 101)
	require.False(t, s.Trails(), "another node may get a frame a moment sooner")
	s.Release(0, 102)
	require.True(t, s.Trails())
	s.status.LastFrame = time.Time{}
	require.False(t, s.Trails(), "the relay has stopped, so there is nothing to wait for")
}
