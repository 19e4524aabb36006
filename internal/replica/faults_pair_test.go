package replica

import (
	"fmt"
	"testing"

	"github.com/larkfeed/atmirror/internal/memdisk"
)

// TestFullAndLostDisks makes the checks of TestFaults while disks fill, and while groups of two lose a disk.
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
				if tr.replicas == 2 {
					m.wipe()
				} else {
					crash(tr.crashKind(), m)
				}
				tr.boot(m)
				tr.dwell()
				for _, m := range tr.machines {
					setFree(m, 1<<40)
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
