package store

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func (m *Moment) sums(t testing.TB, apps []uint32, names [][]byte) (sums []int64, read int) {
	count := m.Count(apps, names)
	for s := range apps {
		require.True(t, m.Shows(Shard(s)))
		read += len(count.unknown[s])
		require.NoError(t, count.Read(Shard(s)))
	}
	return count.Sums(), read
}

// watchedShard returns the model of a shard whose writes the moments are told of. meanwhile runs on both sides of each commit.
func watchedShard(d disk, s Shard, moments *Moments, meanwhile func()) *appModel {
	d.Shard, d.around = s, func(batch []byte, commit func() error) error {
		defer moments.Writing(uint16(s), batch)()
		defer meanwhile()
		meanwhile()
		return commit()
	}
	moments.Serving(uint16(s), true)
	return newAppModel(&d).lead()
}

// Readers keep their moments for a while, ask for any of the shards, and also come in the middle of writes and merges.
func TestTotalsAgreeWithEachReadersSnapshot(t *testing.T) {
	eachSeed(t, 4, func(t *testing.T, d *disk) {
		moments := NewMoments(d.db, []int64{4 << 10, 1 << 20}[d.rng.IntN(2)])
		var shards []*appModel
		var readers [4]*Moment
		read := func() {
			for len(shards) == 2 && d.rng.IntN(3) > 0 {
				m := &readers[d.rng.IntN(len(readers))]
				if *m == nil || d.rng.IntN(2) == 0 {
					(*m).Release()
					*m = moments.Take()
				}
				apps, names, want := make([]uint32, len(shards)), make([][]byte, 12), make([]int64, 12)
				for i := range names {
					names[i] = shards[0].name()
				}
				for s := range apps {
					if d.rng.IntN(4) == 0 {
						continue
					}
					apps[s] = testApps[d.rng.IntN(8)/7]
					shares, err := View{Shard(s), (*m).Snapshot}.Sums(apps[s], names)
					require.NoError(t, err)
					for i := range want {
						want[i] += shares[i]
					}
				}
				have, _ := (*m).sums(t, apps, names)
				require.Equal(t, want, have)
			}
		}
		for s := range Shard(2) {
			shards = append(shards, watchedShard(*d, s, moments, read))
			defer moments.Serving(uint16(s), false)
		}
		for range 150 {
			m := shards[d.rng.IntN(len(shards))]
			switch n, repo := d.rng.IntN(20), 1+d.rng.Uint32N(3); {
			case n < 2:
				m.draft(repo, 100, 1).publish()
			case n < 3:
				m.lead()
			case n < 5 && len(m.layers()) > 0:
				require.NoError(t, m.mergeOf(0, len(m.layers())).run(t.Context(), func(fn func() error) error { return m.around(nil, fn) }))
			case n < 6: // The replica is rebuilt.
				around := m.around
				moments.Serving(uint16(m.Shard), false)
				m.around = nil
				m.draft(repo, 100, 1).publish()
				m.around = around
				moments.Serving(uint16(m.Shard), true)
			default:
				m.draft(repo, d.rng.IntN(30), 0).publish()
				m.settle()
			}
			read()
			name, apps, latest := m.name(), make([]uint32, len(shards)), moments.Take()
			apps[m.Shard] = 1
			have, _ := latest.sums(t, apps, [][]byte{name})
			latest.Release()
			require.Equal(t, m.sums[place{1, 0, string(name)}], have[0])
		}
		for _, m := range readers {
			m.Release()
		}
	})
}

func TestATotalIsReadAgainOnlyWhereItHasChanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDisk(t, 1)
		moments := NewMoments(d.db, 1<<20)
		m := watchedShard(*d, 0, moments, func() {})
		watchedShard(*d, 1, moments, func() {})
		var repo uint32
		add := func(staged bool, names ...string) {
			repo++ // A stage would close the open layer if that had rows of its repo.
			c := m.begin(repo)
			for _, name := range names {
				c.Add(Space{1, repo}, []byte(name), 1)
			}
			if staged {
				c.stage()
			}
			c.publish()
			m.settle()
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
		require.Zero(t, d.db.Metrics().Snapshots.Count)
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

		last := m.begin(repo) // It undoes an addition in the open layer, and closes that.
		last.Add(Space{1, repo}, []byte("b"), -1)
		m.stack.open.bytes = openBytes
		last.publish()
		m.settle()
		requireSums(2, 1, 2)
		time.Sleep(2 * momentLasts)
	})
}
