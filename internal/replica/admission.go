package replica

import (
	"context"
	"slices"
	"sync"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// maxFetches is how many snapshots a node receives at a time, and as many again that are urgent.
// The second fills the first's pauses. More would only make each take longer, and hold more log.
const maxFetches = 2

// admission decides which snapshots a node receives now.
//
// It spreads them over their sources. Taken in order, they would gather at the slowest, and leave
// the other links idle. And all others wait for an urgent one, whose group cannot commit without it.
type admission struct {
	mu      sync.Mutex
	tickets []*snapshotPlace // in order of arrival
	changed syncx.Broadcast
}

// snapshotPlace is one snapshot's place. Its flags are guarded by admission.mu.
type snapshotPlace struct {
	a               *admission
	source          uint64
	urgent, running bool
}

func (a *admission) enter(source uint64) *snapshotPlace {
	a.mu.Lock()
	defer a.mu.Unlock()
	t := &snapshotPlace{a: a, source: source}
	a.tickets = append(a.tickets, t)
	return t
}

// leave may be called more than once.
func (t *snapshotPlace) leave() {
	a := t.a
	a.mu.Lock()
	defer a.mu.Unlock()
	a.tickets = slices.DeleteFunc(a.tickets, func(other *snapshotPlace) bool { return other == t })
	a.changed.Fire()
}

// proceeds reports whether the snapshot may begin, or take its next chunk.
func (t *snapshotPlace) proceeds(urgent bool) bool {
	a := t.a
	a.mu.Lock()
	defer a.mu.Unlock()
	t.urgent = urgent
	running, from := 0, map[uint64]int{}
	for _, other := range a.tickets {
		if other.running && other.urgent && !urgent {
			return false
		} else if other.running && other.urgent == urgent {
			running++
			from[other.source]++
		}
	}
	if !t.running && running < maxFetches && !slices.ContainsFunc(a.tickets, func(other *snapshotPlace) bool {
		return !other.running && other.urgent == urgent && from[other.source] < from[t.source]
	}) {
		t.running = true
		a.changed.Fire()
	}
	return t.running
}

// awaitTurn returns once t proceeds. It calls waiting at least every tick.
func (h *Host) awaitTurn(ctx context.Context, t *snapshotPlace, voters members, waiting func()) error {
	for {
		changed, ticked := t.a.changed.Wait(), h.probed.Wait()
		if t.proceeds(h.indispensable(voters)) {
			return nil
		}
		select {
		case <-changed:
		case <-ticked:
		case <-ctx.Done():
			return ctx.Err()
		}
		waiting()
	}
}

// indispensable reports whether this node votes in a group whose other voters in reach are no quorum.
func (h *Host) indispensable(m members) bool {
	return slices.Contains(m.allVoters(), h.id) && !m.quorum(func(node uint64) bool {
		if node == h.id {
			return false
		}
		p := h.peer(node)
		p.use()
		return p.silence() < silentTicks
	})
}
