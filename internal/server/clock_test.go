package server

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAWrongClockRaisesAnAlert(t *testing.T) {
	with := func(ahead float64) []Alert {
		var n NodeStats
		n.ClockSeconds = ahead
		return alerts(&Status{Nodes: map[string]NodeStats{"a": n}})
	}
	require.Empty(t, with(-2))
	require.Equal(t, []Alert{{"ClockWrong", Warning, "the clock of node a is 600 s behind the relay's and the directory's"}}, with(-600))
	require.Equal(t, []Alert{{"ClockWrong", Warning, "the clock of node a is 3600 s ahead of the relay's and the directory's"}}, with(3600))
}
