package shard

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type laggingTail struct {
	Tail
	behind bool
}

func (t *laggingTail) Behind() bool { return t.behind }

func TestANewLeaderReplaysUntilItsStreamIsRecent(t *testing.T) {
	const stopped, now = 1_000_000, 1_105_000
	s, tail := new(stream), &laggingTail{behind: true}
	s.sub.Store(new(Tail(tail)))
	s.date.Store(stopped)
	require.True(t, s.replaying(now))
	require.False(t, s.replaying(stopped+1000), "a handoff")
	tail.behind = false
	require.False(t, s.replaying(now), "a quiet shard")
	tail.behind = true
	s.caughtUp.Store(true)
	require.False(t, s.replaying(now), "a quiet shard's next event")
}
