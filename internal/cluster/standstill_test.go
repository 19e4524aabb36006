package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARemovalBesideADownNodeEndsOrSaysWhyNot(t *testing.T) {
	stuck := 0
	for seed := range uint64(40) {
		m := newModel(t, seed, 4+int(seed%3), 8, 3)
		m.patient, m.down[2+NodeID(seed%2)] = true, true
		m.apply(change{Kind: changeRemove, Node: 1})
		var still standstill
		var err error
		for second := int64(1); err == nil && m.layout.member(1) != nil; second++ {
			require.Less(t, second, int64(100), "seed %d", seed)
			m.round()
			err = still.check(m.picture(), 1, time.Unix(second, 0))
		}
		if err != nil {
			stuck++
			require.ErrorIs(t, err, ErrStillNeeded)
			clear(m.down)
			m.settle()
			require.Nil(t, m.layout.member(1), "the order holds")
		}
	}
	require.Positive(t, stuck)
}

func TestASlowCopyIsNoStandstill(t *testing.T) {
	m := newModel(t, 1, 4, 8, 3)
	m.down[1] = true
	m.apply(change{Kind: changeRemove, Node: 1})
	for range 100 {
		if m.round(); m.picture().copying() {
			break
		}
	}
	var still standstill
	p := m.picture()
	require.NotEmpty(t, p.status().Problems)
	require.NoError(t, still.check(p, 1, time.Unix(1, 0)))
	require.NoError(t, still.check(p, 1, time.Unix(3600, 0)))
}
