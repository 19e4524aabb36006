package layers

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/storetest"
)

func (m *Moment) sums(t testing.TB, apps []uint32, names [][]byte) (sums []int64, read int) {
	count := m.Count(apps, names)
	for s := range apps {
		require.True(t, m.Shows(store.Shard(s)))
		read += len(count.unknown[s])
		require.NoError(t, count.Read([]store.View{{Shard: store.Shard(s), Reader: m}}))
	}
	return count.Sums(), read
}

// watchedShard returns the model of a shard whose writes the moments are told of. meanwhile runs on both sides of each commit.
func watchedShard(d storetest.Disk, s store.Shard, moments *Moments, meanwhile func()) *AppModel {
	d.Shard, d.Around = s, func(batch []byte, commit func() error) error {
		defer moments.Writing(uint16(s), batch)()
		defer meanwhile()
		meanwhile()
		return commit()
	}
	moments.Serving(uint16(s), true)
	return NewAppModel(&d).Lead()
}

// Readers keep their moments for a while, ask for any of the shards, and also come in the middle of writes and merges.
func TestTotalsAgreeWithEachReadersSnapshot(t *testing.T) {
	storetest.EachSeed(t, 4, func(t *testing.T, d *storetest.Disk) {
		moments := NewMoments(d.DB, nil, []int64{4 << 10, 1 << 20}[d.Rand.IntN(2)])
		var shards []*AppModel
		var readers [4]*Moment
		read := func() {
			for len(shards) == 2 && d.Rand.IntN(3) > 0 {
				m := &readers[d.Rand.IntN(len(readers))]
				if *m == nil || d.Rand.IntN(2) == 0 {
					(*m).Release()
					*m = moments.Take()
				}
				apps, names, want := make([]uint32, len(shards)), make([][]byte, 12), make([]int64, 12)
				for i := range names {
					names[i] = shards[0].name()
				}
				for s := range apps {
					if d.Rand.IntN(4) == 0 {
						continue
					}
					apps[s] = testApps[d.Rand.IntN(8)/7]
					shares, err := Sums(store.View{Shard: store.Shard(s), Reader: (*m).Snapshot}, apps[s], names)
					require.NoError(t, err)
					for i := range want {
						want[i] += shares[i]
					}
				}
				have, _ := (*m).sums(t, apps, names)
				require.Equal(t, want, have)
			}
		}
		for s := range store.Shard(2) {
			shards = append(shards, watchedShard(*d, s, moments, read))
			defer moments.Serving(uint16(s), false)
		}
		for range 150 {
			m := shards[d.Rand.IntN(len(shards))]
			switch n, repo := d.Rand.IntN(20), 1+d.Rand.Uint32N(3); {
			case n < 2:
				m.Draft(repo, 100, 1).Publish()
			case n < 3:
				m.Lead()
			case n < 5 && len(m.Layers()) > 0:
				require.NoError(t, m.mergeOf(0, len(m.Layers())).run(t.Context(), func(fn func() error) error { return m.Around(nil, fn) }))
			case n < 6: // The replica is rebuilt.
				around := m.Around
				moments.Serving(uint16(m.Shard), false)
				m.Around = nil
				m.Draft(repo, 100, 1).Publish()
				m.Around = around
				moments.Serving(uint16(m.Shard), true)
			default:
				m.Draft(repo, d.Rand.IntN(30), 0).Publish()
				m.Settle()
			}
			read()
			name, apps, latest := m.name(), make([]uint32, len(shards)), moments.Take()
			apps[m.Shard] = 1
			have, _ := latest.sums(t, apps, [][]byte{name})
			latest.Release()
			require.Equal(t, m.Sums[Place{1, 0, string(name)}], have[0])
		}
		for _, m := range readers {
			m.Release()
		}
	})
}

func TestATotalIsReadAgainOnlyWhereItHasChanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := storetest.NewDisk(t, 1)
		moments := NewMoments(d.DB, nil, 1<<20)
		m := watchedShard(*d, 0, moments, func() {})
		watchedShard(*d, 1, moments, func() {})
		var repo uint32
		add := func(staged bool, names ...string) {
			repo++ // A stage would close the open layer if that had rows of its repo.
			c := m.Begin(repo)
			for _, name := range names {
				c.Add(Space{1, repo}, []byte(name), 1)
			}
			if staged {
				c.stage()
			}
			c.Publish()
			m.Settle()
		}
		requireSums := func(a, b int64, shares int) {
			t.Helper()
			now := moments.Take()
			defer now.Release()
			sums, read := now.sums(t, []uint32{1, 1}, [][]byte{[]byte("a"), []byte("b")})
			require.Equal(t, []int64{a, b}, sums)
			require.Equal(t, shares, read)
		}
		requireSums(0, 0, 4)
		requireSums(0, 0, 0)
		add(false, "a", "other")
		requireSums(1, 0, 1)
		add(true, "b", "other")
		requireSums(1, 1, 1)
		time.Sleep(2 * momentLasts)
		require.Zero(t, d.DB.Metrics().Snapshots.Count)
		requireSums(1, 1, 0)

		add(true, "a")
		for i := range keptBulk {
			add(true, fmt.Sprint(i))
		}
		requireSums(2, 1, 4)
		add(false, "b")
		for range mostUnread {
			moments.Writing(0, nil)()
		}
		require.Empty(t, moments.ended)
		requireSums(2, 2, 4)

		last := m.Begin(repo) // It undoes an addition in the open layer, and closes that.
		last.Add(Space{1, repo}, []byte("b"), -1)
		m.Stack.open.bytes = openBytes
		last.Publish()
		m.Settle()
		requireSums(2, 1, 2)
		time.Sleep(2 * momentLasts)
	})
}
