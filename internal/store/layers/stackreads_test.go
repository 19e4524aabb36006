package layers

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/storetest"
)

// The leader's list grows stale by merges, and its writes run ahead of the store.
func TestALeadersQuickReadIsRightOrGivesUp(t *testing.T) {
	storetest.EachSeed(t, 4, func(t *testing.T, d *storetest.Disk) {
		m, answered := NewAppModel(d).Lead(), map[bool]int{}
		for range 80 {
			switch n, layers := d.Rand.IntN(12), len(m.Layers()); {
			case n < 1:
				m.Lead()
			case n < 3:
				m.entries = append(m.entries, m.Shard.NewWrites())
				m.Stack.BeginBackup(m.entries[len(m.entries)-1], nil)
			case n < 5 && layers > 0:
				from := d.Rand.IntN(layers)
				slow, err := OpenAppRows(m.View)
				require.NoError(t, err)
				require.NoError(t, m.mergeOf(from, from+1+d.Rand.IntN(layers-from)).run(t.Context(), unguarded))
				for i := range slow.list.closed { // This puts the summaries of its inputs back in their cache.
					slow.find(&slow.list.closed[i], [][]byte{Space{}.private(nil, nil)}, func(int, kv.Row) {})
				}
				require.NoError(t, slow.Close())
			case n < 8:
				m.Draft(1+d.Rand.Uint32N(3), []int{30, 30, 500}[d.Rand.IntN(3)], 0).Publish()
			default:
				if n > 8 {
					m.Settle()
				}
				r, err := OpenAppRows(m.View)
				require.NoError(t, err)
				m.Stack.Learn(r)
				require.NoError(t, r.Close())
			}
			for range 50 {
				s, name := Space{testApps[d.Rand.IntN(2)], 1 + d.Rand.Uint32N(3)}, m.name()
				value, known := m.Stack.Private(m.View, s.private(nil, name))
				if answered[known]++; known {
					m.same(m.Private, Place{s.App, s.Repo, string(name)}, value)
				}
			}
		}
		require.Greater(t, answered[true], 400)
	})
}

// During a backfill the store never shows all the stages that the leader has published.
func TestOtherReposStagesDoNotStopALeadersQuickReads(t *testing.T) {
	storetest.EachSeed(t, 1, func(t *testing.T, d *storetest.Disk) {
		m := NewAppModel(d).Lead()
		m.Draft(1, 500, 1).Publish()
		before, err := OpenAppRows(m.View)
		require.NoError(t, err)
		defer before.Close()
		isQuick := func(repo uint32) bool {
			_, known := m.Stack.Private(m.View, Space{testApps[0], repo}.private(nil, []byte("never written")))
			return known
		}
		for _, loaded := range []uint32{2, 3} {
			m.Draft(loaded, 500, 1).Publish()
			require.False(t, isQuick(loaded))
			m.Stack.Learn(before)
			require.True(t, isQuick(1))
			require.False(t, isQuick(loaded), "the list lacks its stage")
		}
	})
}

func TestALeaderSeeksItsPredecessorsBundlesOnlyOnce(t *testing.T) {
	storetest.EachSeed(t, 1, func(t *testing.T, d *storetest.Disk) {
		m, space := NewAppModel(d).Lead(), Space{testApps[0], 1}
		c := m.Begin(space.Repo)
		c.Put(space, []byte("written"), []byte("v"))
		c.Publish()
		r, err := OpenAppRows(m.Lead().View)
		require.NoError(t, err)
		m.Stack.Learn(r)
		require.NoError(t, r.Close())
		_, known := m.Stack.Private(m.View, space.private(nil, []byte("first")))
		require.True(t, known)
		for name, want := range map[string][]byte{"written": []byte("v"), "never": nil} {
			value, known := m.Stack.Private(store.View{Shard: m.Shard}, space.private(nil, []byte(name))) // It has no store to read.
			require.True(t, known)
			require.Equal(t, want, value)
		}
	})
}
