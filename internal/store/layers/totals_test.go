package layers

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store"
)

// heldBytes adds up what can be reached from the totals, whatever they were charged.
func (ts *totals) heldBytes() (bytes int) {
	lists := map[*uint32]bool{}
	for _, g := range []*generation{ts.young, ts.old} {
		for _, t := range g.totals {
			bytes += totalBytes + len(t.name) + 16*(cap(t.shares)+cap(t.changes))
			if len(t.apps) > 0 && !lists[&t.apps[0]] {
				bytes, lists[&t.apps[0]] = bytes+4*cap(t.apps), true
			}
		}
	}
	return bytes
}

// counted is a count that finds a share in some of the shards that it has to read.
func (m *Moment) counted(apps []uint32, names [][]byte, every int) {
	c := m.Count(apps, names)
	for s := 0; s < len(apps); s += every {
		for _, counter := range c.unknown[s] {
			c.found[s] = append(c.found[s], addend{counter, 1})
		}
	}
	c.Sums()
}

func TestTotalsStayWithinTheirBound(t *testing.T) {
	const most, shards = 128 << 10, 64
	// The chances, in percent, of a new name, of other apps or shards than the last reader's, and of a write.
	for _, mix := range [][3]int{{20, 50, 100}, {100, 100, 0}, {0, 0, 100}, {50, 5, 30}} {
		ms, r := NewMoments(nil, nil, most), rand.New(rand.NewPCG(1, 2))
		m, apps := &Moment{of: ms}, make([]uint32, shards)
		for step := range 3000 {
			if step == 0 || r.IntN(100) < mix[1] {
				for s := range apps {
					apps[s] = 1 + uint32(step%2)
				}
				apps[r.IntN(shards)], apps[r.IntN(shards)] = 0, 0
			}
			names, written := make([][]byte, 4), &effect{shard: store.Shard(r.IntN(shards))}
			for i := range names {
				if names[i] = fmt.Append(nil, "popular", r.IntN(50)*4+i); r.IntN(100) < mix[0] {
					names[i] = fmt.Append(nil, "new", step, i)
				}
			}
			if step < 1000 || mix[0] > 0 {
				m.counted(apps, names, 32)
			}
			if r.IntN(100) < mix[2] {
				for i := range 50 {
					written.counters = append(written.counters, counterHash(fmt.Append(nil, "popular", i*4+step%4)))
				}
				m.number++
				ms.totals.advance(m.number, []*effect{written}, false)
			}
			if step%10 == 0 {
				require.LessOrEqual(t, ms.totals.heldBytes(), most, "%v at step %d", mix, step)
			}
		}
	}
}

func BenchmarkTotals(b *testing.B) {
	for name, distinct := range map[string]int{"known": 1000, "new": 1 << 30} {
		b.Run(name, func(b *testing.B) {
			m, apps, names, next := &Moment{of: NewMoments(nil, nil, 32<<20)}, slices.Repeat([]uint32{1}, 64), make([][]byte, 25), 0
			m.of.totals.advance(0, nil, true)
			for b.Loop() {
				for i := range names {
					names[i], next = fmt.Append(names[i][:0], next%distinct), next+1
				}
				m.counted(apps, names, 32)
			}
		})
	}
}
