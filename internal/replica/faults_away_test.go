package replica

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/atmirror/internal/memdisk"
)

// absence is a trial's three machines, while one of them has no vote.
type absence struct {
	*trial
	first, second, away *machine
}

func (a absence) bringBack() {
	if a.heal(); a.away.up() == nil {
		a.boot(a.away)
	}
}

func (a absence) giveVoteTo(m *machine) {
	for group := range uint16(faultGroups) {
		a.move(group, 0, m)
	}
}

// awaitWrites returns once every group has confirmed another.
func (a absence) awaitWrites() {
	for _, h := range a.histories {
		known := h.known()
		a.eventually("the group confirms a write", func() bool { return h.known() > known })
	}
}

var absenceStories = []struct {
	name string
	tell func(a absence)
}{
	{"both lose power", func(a absence) {
		crash(powerLoss, a.first, a.second)
		a.boot(a.first, a.second)
		a.awaitWrites()
	}},
	{"an old disk", func(a absence) {
		a.rollBack(a.second)
		a.awaitWrites()
	}},
	{"an old disk meets only the absent node", func(a absence) {
		crash(killed, a.second)
		a.isolateOnly(a.first)
		if a.away.up() == nil {
			a.boot(a.away)
		}
		a.rollBack(a.second)
		time.Sleep(40 * testTick)
	}},
	{"the absent node returns with an old disk", func(a absence) {
		if a.away.up() == nil {
			a.boot(a.away)
		}
		a.rollBack(a.away)
	}},
	{"an old disk has forgotten the return", func(a absence) {
		a.copies[a.second] = a.second.disk(killed)
		a.bringBack()
		a.giveVoteTo(a.away)
		a.isolate(a.first)
		a.dwell()
		crash(killed, a.second)
		a.isolateOnly(a.away)
		a.rollBack(a.second)
		time.Sleep(40 * testTick)
	}},
	{"a second disk is lost", func(a absence) {
		a.second.wipe()
		a.boot(a.second)
		if a.rng.IntN(2) == 0 {
			a.bringBack()
		}
		a.awaitWrites()
	}},
}

// isolateOnly cuts one machine off, and joins the others in the same moment.
func (net *network) isolateOnly(m *machine) {
	net.isolate(m)
	net.mu.Lock()
	defer net.mu.Unlock()
	for ends := range net.cut {
		if !slices.Contains(ends[:], m) {
			delete(net.cut, ends)
		}
	}
}

// TestFaultsWhileAVoterIsAway makes the checks of TestFaults while a group of three has two voters.
func TestFaultsWhileAVoterIsAway(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+uint64(max(2, *seeds/2)); seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			tr := newTrial(t, seed)
			for range 3 {
				tr.boot(tr.addOn(memdisk.New(), "/node"))
			}
			found(t, faultGroups, tr.machines...)
			for _, m := range tr.machines {
				tr.copies[m] = m.disk(killed)
			}
			defer tr.watchAll()()
			for _, story := range tr.rng.Perm(len(absenceStories)) {
				tr.settle()
				roles := tr.rng.Perm(3)
				a := absence{tr, tr.machines[roles[0]], tr.machines[roles[1]], tr.machines[roles[2]]}
				away := a.away.up().ID()
				if tr.isolate(a.away); tr.rng.IntN(2) == 0 {
					crash(tr.crashKind(), a.away)
				}
				for group := range uint16(faultGroups) {
					tr.onLeader(group, func(ctx context.Context, n *node) error { return n.Demote(ctx, group, away) })
				}
				tr.dwell()
				if tr.rng.IntN(3) == 0 {
					tr.copies[a.first] = a.first.disk(killed)
				}
				t.Log(absenceStories[story].name)
				absenceStories[story].tell(a)
				a.bringBack()
				a.giveVoteTo(a.away)
			}
			tr.settle()
			tr.resting.Store(true)
			for group := range uint16(faultGroups) {
				tr.readWhole(group)
			}
		})
	}
}
