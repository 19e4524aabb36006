package replica

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
)

// retryTicks is how long an unanswered barrier waits before it is sent again.
const retryTicks = 3

// round is one ReadIndex, shared by all who joined before it was sent.
type round struct {
	id    uint64 // random, so that an answer meant for an earlier run of the node is not mistaken
	index uint64
	term  uint64 // as the answer came. A replica that has applied nothing of it may have another history
	done  chan struct{}
	then  map[uint64]func() // run on the group's goroutine at the end; one for each asking node
}

// rounds is a group's barriers: one in flight, and those that wait for the applier.
type rounds struct {
	sent     *round
	sentAt   int64
	applying []*round
}

func (r *rounds) pending() bool { return r.sent != nil || len(r.applying) > 0 }

func (r *rounds) confirmed(rs raft.ReadState, term uint64) {
	if r.sent != nil && len(rs.RequestCtx) == 8 && binary.BigEndian.Uint64(rs.RequestCtx) == r.sent.id {
		r.sent.index, r.sent.term = rs.Index, term
		r.applying, r.sent = append(r.applying, r.sent), nil
	}
}

// Confirm is a linearizable barrier on any replica: when it returns, the local replica has applied
// all that was committed before the call. It waits through elections and snapshots, until ctx ends.
func (h *Host) Confirm(ctx context.Context, group uint16) error {
	return h.ConfirmAll(ctx, []int{int(group)}, neverGiveUp)[0]
}

func neverGiveUp(int, time.Duration) error { return nil }

func (g *group) joinRound() (r *round) {
	g.leave(func(box *mailbox) {
		if box.round == nil {
			box.round = &round{id: rand.Uint64(), done: make(chan struct{})}
		}
		r = box.round
	})
	return r
}

// afterBarrier runs fn after the next round, in place of any that waits there for the same node.
func (g *group) afterBarrier(node uint64, fn func()) {
	r := g.joinRound()
	if r.then == nil {
		r.then = map[uint64]func(){}
	}
	r.then[node] = fn
}

func (g *group) beginRound() {
	r := &g.rounds
	if g.leader == 0 || g.hollow || g.leading() && !g.established() {
		return
	}
	if !g.ready && !r.pending() {
		g.joinRound() // Passing a barrier is what it means to have caught up.
	}
	if r.sent == nil {
		g.mu.Lock()
		r.sent, g.mailbox.round = g.mailbox.round, nil
		g.mu.Unlock()
		r.sentAt = -retryTicks
	}
	if now := g.host.now(); r.sent != nil && now-r.sentAt >= retryTicks {
		r.sentAt = now
		g.idle.Store(false)
		g.node.ReadIndex(binary.BigEndian.AppendUint64(nil, r.sent.id))
	}
}

func (g *group) finishRounds() {
	r := &g.rounds
	for len(r.applying) > 0 && !g.hollow && r.applying[0].index <= g.applied.Index && r.applying[0].term <= g.applied.Term {
		if !g.ready {
			g.setReady(true)
		}
		for _, fn := range r.applying[0].then {
			fn()
		}
		close(r.applying[0].done)
		r.applying = r.applying[1:]
		g.wake.Raise() // The next round may be waiting.
	}
}
