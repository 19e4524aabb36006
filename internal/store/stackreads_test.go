package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// The leader's list grows stale by merges, and its writes run ahead of the store.
func TestALeadersQuickReadIsRightOrGivesUp(t *testing.T) {
	eachSeed(t, 4, func(t *testing.T, d *disk) {
		m, answered := newAppModel(d).lead(), map[bool]int{}
		for range 80 {
			switch n, layers := d.rng.IntN(12), len(m.layers()); {
			case n < 1:
				m.lead()
			case n < 3:
				m.entries = append(m.entries, m.Shard.NewWrites())
				m.stack.BeginBackup(m.entries[len(m.entries)-1], nil)
			case n < 5 && layers > 0:
				from := d.rng.IntN(layers)
				slow, err := m.OpenAppRows()
				require.NoError(t, err)
				require.NoError(t, m.mergeOf(from, from+1+d.rng.IntN(layers-from)).run(t.Context(), unguarded))
				for i := range slow.list.closed { // This puts the summaries of its inputs back in their cache.
					slow.find(&slow.list.closed[i], [][]byte{Space{}.private(nil, nil)}, func(int, kv.Row) {})
				}
				require.NoError(t, slow.Close())
			case n < 8:
				m.draft(1+d.rng.Uint32N(3), []int{30, 30, 500}[d.rng.IntN(3)], 0).publish()
			default:
				if n > 8 {
					m.settle()
				}
				r, err := m.OpenAppRows()
				require.NoError(t, err)
				m.stack.Learn(r)
				require.NoError(t, r.Close())
			}
			for range 50 {
				s, name := Space{testApps[d.rng.IntN(2)], 1 + d.rng.Uint32N(3)}, m.name()
				value, known := m.stack.Private(m.View, s.private(nil, name))
				if answered[known]++; known {
					m.same(m.private, place{s.App, s.Repo, string(name)}, value)
				}
			}
		}
		require.Greater(t, answered[true], 400)
	})
}
