package replica

import (
	"context"
	"fmt"
	"testing"

	"github.com/larkfeed/atmirror/internal/memdisk"
)

// TestFullAndLostDisks makes the checks of TestFaults while disks fill, and while groups of two lose a voter for good.
func TestFullAndLostDisks(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+uint64(max(2, *seeds/2)); seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			tr := newTrial(t, seed)
			tr.replicas = 2 + int(seed/2%2)
			for range tr.replicas {
				tr.boot(tr.addOn(memdisk.New(), "/node"))
			}
			found(t, faultGroups, tr.machines...)
			defer tr.watchAll()()
			for range 4 {
				tr.settle()
				for _, m := range tr.machines {
					setFree(m, []uint64{1 << 40, justFull, justFull, 0}[tr.rng.IntN(4)])
				}
				tr.dwell()
				m := tr.pick()
				id := m.up().ID()
				crash(tr.crashKind(), m)
				if tr.replicas == 2 {
					m.fs = memdisk.New()
				}
				tr.boot(m)
				tr.dwell()
				for _, m := range tr.machines {
					setFree(m, 1<<40)
				}
				if tr.replicas == 2 {
					tr.replaceInPairs(id, m)
				}
			}
			tr.settle()
			tr.resting.Store(true)
			for group := range uint16(faultGroups) {
				tr.readWhole(group)
			}
		})
	}
}

func (tr *trial) replaceInPairs(lost uint64, with *machine) {
	survivor := others(tr.machines, with)[0]
	for group := range uint16(faultGroups) {
		tr.eventually("the survivor goes on", func() bool { return survivor.up().Survive(context.Background(), group, lost, Heir{}) == nil })
		tr.move(group, lost, with)
	}
}
