package replica

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larkfeed/atmirror/internal/memdisk"
)

// TestFaultsWhileResizing takes a group from one voter to three and back to any one, on slow disks.
// Nodes crash during the steps and just after them, and start again one by one.
func TestFaultsWhileResizing(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+uint64(*seeds)*4; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runResizing(t, seed) })
		})
	}
}

// resizing is a trial of group 0 in which every machine keeps its disk and its id.
type resizing struct {
	*trial
	ids  map[*machine]uint64
	gone map[*machine]bool // removed from the group, and left down by the next crash
}

func runResizing(t *testing.T, seed uint64) {
	r := &resizing{trial: newTrial(t, seed), ids: map[*machine]uint64{}, gone: map[*machine]bool{}}
	dawdle := func() { time.Sleep(time.Duration(r.luck.Int64N(int64(2 * testTick)))) }
	r.unflushed(dawdle)
	roomy := r.configure
	r.configure = func(c *Config) { roomy(c); c.FS = beforeLogSync(c.FS, dawdle) }
	for range 3 {
		m := r.addOn(memdisk.New(), "/node")
		r.boot(m)
		r.ids[m] = m.up().ID()
	}
	defer r.watchAll()()
	only := r.machines[0]
	found(t, 1, only)
	for range 3 {
		r.growFrom(only)
		only = r.pick()
		r.shrinkTo(only)
	}
	r.readWhole(0)
}

func (r *resizing) growFrom(only *machine) {
	for _, m := range others(r.machines, only) {
		if delete(r.gone, m); m.up() == nil {
			r.restart(m)
		}
		r.step(func(ctx context.Context, leader *node) error { return leader.AddLearner(ctx, 0, r.ids[m]) })
		r.step(func(ctx context.Context, leader *node) error { return leader.Promote(ctx, 0, r.ids[m], 0) })
	}
}

func (r *resizing) shrinkTo(only *machine) {
	for _, m := range others(r.machines, only) {
		r.step(func(ctx context.Context, leader *node) error {
			if leader.machine == m {
				_ = leader.Transfer(ctx, 0, r.ids[only])
				return ErrNotLeader
			}
			return leader.Remove(ctx, 0, r.ids[m])
		})
		var dropping sync.WaitGroup
		n := m.up()
		dropping.Go(func() { _ = n.Drop(0) })
		if r.rng.IntN(2) == 0 {
			time.Sleep(time.Duration(r.rng.Int64N(int64(3 * testTick))))
			r.gone[m] = r.rng.IntN(2) == 0
			r.outage()
		}
		dropping.Wait()
		if n := m.up(); n != nil {
			must(n.Drop(0))
		}
	}
}

// step has the leader do something, with or without traffic, and half the time crashes nodes meanwhile.
func (r *resizing) step(do func(context.Context, *node) error) {
	r.resting.Store(r.rng.IntN(3) == 0)
	if r.rng.IntN(2) == 0 {
		m, _ := r.leader(0)
		ctx, cancel := context.WithCancel(context.Background())
		go func(leader *node) { _ = do(ctx, leader) }(m.up())
		time.Sleep(time.Duration(r.rng.Int64N(int64(12 * testTick))))
		cancel()
		r.outage()
	}
	r.onLeader(0, do)
}

// outage crashes the leader or all nodes, and starts those that are not gone in any order.
func (r *resizing) outage() {
	down := r.all()
	if r.rng.IntN(3) == 0 {
		leader, _ := r.leader(0)
		down = []*machine{leader}
	}
	crash(r.crashKind(), down...)
	r.rng.Shuffle(len(down), func(i, j int) { down[i], down[j] = down[j], down[i] })
	for _, m := range slices.DeleteFunc(down, func(m *machine) bool { return r.gone[m] }) {
		r.restart(m)
		time.Sleep(time.Duration(r.rng.IntN(2*silentTicks)) * testTick)
	}
}

// restart gives the machine the nodes that are up as its witnesses.
func (r *resizing) restart(m *machine) {
	var witnesses []uint64
	for _, other := range r.all() {
		if other.up() != nil {
			witnesses = append(witnesses, r.ids[other])
		}
	}
	r.bootWith(m, witnesses...)
}
