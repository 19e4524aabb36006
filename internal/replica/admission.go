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
// Each picks its source as it begins: the one that is sending least to this node. So a fast link
// carries more snapshots than a slow one, and none stands idle. And all others wait for an urgent one, whose group cannot commit without it.
type admission struct {
	mu      sync.Mutex
	tickets []*snapshotPlace // in order of arrival
	changed syncx.Broadcast
}

// snapshotPlace is one snapshot's place. Its source and flags are guarded by admission.mu.
type snapshotPlace struct {
	a               *admission
	sources         []uint64 // that it can use, the preferred first
	source          uint64   // the one that it uses, once it runs
	urgent, running bool
}

func (a *admission) enter(sources ...uint64) *snapshotPlace {
	a.mu.Lock()
	defer a.mu.Unlock()
	t := &snapshotPlace{a: a, sources: sources, source: sources[0]}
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
	best := func(t *snapshotPlace) uint64 {
		return slices.MinFunc(t.sources, func(x, y uint64) int { return from[x] - from[y] })
	}
	if !t.running && running < maxFetches && !slices.ContainsFunc(a.tickets, func(other *snapshotPlace) bool {
		return !other.running && other.urgent == urgent && from[best(other)] < from[best(t)]
	}) {
		t.running, t.source = true, best(t)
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
