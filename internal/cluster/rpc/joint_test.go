package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// placed is a cluster as node 1 sees it.
type placed struct {
	Directory
	shards []Location
}

func (placed) Node() NodeID               { return 1 }
func (p placed) Locate(slot int) Location { return p.shards[slot] }

func TestAJointCallGoesToFewNodesAndOnlyToLeaders(t *testing.T) {
	const dead = 9
	c := &Endpoint{cluster: placed{shards: []Location{
		{Replicas: []NodeID{1, 2, 3}, Leader: 2, Held: true},
		{Replicas: []NodeID{2, 3, dead}, Leader: 2},
		{Replicas: []NodeID{3, 4, dead}, Leader: 4},
		{Replicas: []NodeID{3, 5, dead}, Leader: 3},
		{Replicas: []NodeID{5, 6, dead}, Leader: 6},
	}}}
	routes := []route{{slot: 0}, {slot: 1}, {slot: 2}, {slot: 3}, {slot: 4}}
	c.cover(routes)
	for i, want := range []NodeID{1, 3, 3, 3, 6} {
		require.Equal(t, want, routes[i].next(c, AnyReplica))
	}
	require.True(t, routes[2].retry(c, AnyReplica, &failure{Retry: true}))
	require.EqualValues(t, 4, routes[2].next(c, AnyReplica), "the leader is next")
}

func TestACallThatMustWaitStaysTogetherAndTriesEveryReplica(t *testing.T) {
	c := &Endpoint{cluster: placed{shards: []Location{{Replicas: []NodeID{1, 2, 3}}, {Replicas: []NodeID{3, 1, 2}}}}}
	a, b, tried := route{slot: 0, lot: 7}, route{slot: 1, lot: 7}, map[NodeID]bool{}
	for range 20 {
		tried[a.next(c, AnyReplica)] = true
		require.Equal(t, a.node, b.next(c, AnyReplica))
	}
	require.Len(t, tried, 3)
}
