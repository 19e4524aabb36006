package replica

import (
	"context"
	"sync/atomic"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// probes confirms leads without waking any group. A read that sums over all shards would otherwise
// start a ReadIndex in each, on every replica.
//
// A probe asks a node for the term of each of its replicas. If a quorum, asked after the call began,
// is still in the Lead's term, no later leader had been elected by then. That is ReadIndex's argument,
// with one message for all groups. A replica in doubt reports no term.
type probes struct {
	wanted   atomic.Bool
	sent     atomic.Uint64 // the number of the last probe
	sentAt   int64         // it belongs to the control lane's goroutine
	answered atomic.Pointer[probeAnswer]
}

type probeAnswer struct {
	number uint64
	views  []probeView // by the group plus one, so the membership group is first
}

// probeView is a replica's term, and its commit index if it holds the Lead for that term.
type probeView struct{ term, commit uint64 }

func (a *probeAnswer) of(group uint16) probeView {
	if i := int(group + 1); i < len(a.views) {
		return a.views[i]
	}
	return probeView{}
}

func (g *group) probeView() probeView {
	v := probeView{term: g.term.Load()}
	if l := g.handedOut.Load(); l != nil && l.term == v.term && l.ctx.Err() == nil {
		v.commit = g.committed.Load()
	}
	return v
}

// probe has the peer probed soon, and returns the lowest number that such a probe can have.
func (p *peer) probe() uint64 {
	number := p.probes.sent.Load() + 1
	if !p.probes.wanted.Swap(true) {
		p.lanes[LaneControl].wake.Raise()
	}
	return number
}

// withProbe adds a probe to a batch that is about to go, if one is wanted. While one is unanswered,
// callers gather for the next.
func (p *peer) withProbe(messages []message) []message {
	a, now := p.probes.answered.Load(), p.host.now()
	inFlight := p.probes.sent.Load() > 0 && (a == nil || a.number != p.probes.sent.Load()) && now == p.probes.sentAt
	if inFlight || !p.probes.wanted.Swap(false) {
		return messages
	}
	p.probes.sentAt = now
	return append(messages, message{Message: &pb.Message{Type: msgProbe.Enum(), Term: &p.host.boot, Index: new(p.probes.sent.Add(1))}})
}

func (h *Host) answerProbe(m *pb.Message) {
	terms := make([]byte, 0, 512)
	for _, v := range h.groups.Range {
		g := v.(*group)
		view := g.probeView()
		terms = appendVarints(terms, uint64(g.id), view.term, view.commit)
	}
	h.send(0, &pb.Message{Type: msgTerms.Enum(), To: m.From, Term: m.Term, Index: m.Index, Context: terms})
}

func (p *peer) noteTerms(m *pb.Message) {
	if m.GetTerm() != p.host.boot {
		return
	}
	answer := &probeAnswer{number: m.GetIndex(), views: make([]probeView, 0, len(m.Context)/3)}
	for r := (wireReader{rest: m.Context}); len(r.rest) > 0; {
		i := int(uint16(r.varint()) + 1)
		for len(answer.views) <= i {
			answer.views = append(answer.views, probeView{})
		}
		answer.views[i] = probeView{r.varint(), r.varint()}
	}
	p.probes.answered.Store(answer)
	if p.probes.wanted.Load() {
		p.lanes[LaneControl].wake.Raise()
	}
	p.host.probed.Fire()
}

// Confirm is a linearizable barrier: when it returns nil, this Lead was current at some moment
// during the call, and all that was committed before it is applied here.
func (l *Lead) Confirm(ctx context.Context) error {
	g := l.group
	commit := g.committed.Load()
	if err := l.awaitRound(ctx); err != nil {
		return err
	}
	return l.until(ctx, g.changed, func() bool { return g.applier.index.Load() >= commit })
}

// probeRound is one wait for a quorum's answers. All callers of a Lead that come before its probes have gone share it,
// so an answer wakes a few goroutines for each group, however many calls there are.
type probeRound struct {
	status    *published
	sent      uint64 // to all members together, before it began
	done      chan struct{}
	confirmed bool // set before done is closed
}

func (l *Lead) awaitRound(ctx context.Context) error {
	for l.ctx.Err() == nil {
		r, status := l.round.Load(), l.group.status.Load()
		sent := l.group.host.probesSent(status.members)
		if r != nil && r.status == status && r.sent == sent {
			select {
			case <-r.done:
			case <-ctx.Done():
				return ctx.Err()
			}
			if r.confirmed {
				return nil
			}
		} else if own := (&probeRound{status: status, sent: sent, done: make(chan struct{})}); l.round.CompareAndSwap(r, own) {
			err := l.awaitQuorum(ctx, status.members)
			own.confirmed = err == nil
			l.round.CompareAndSwap(own, nil)
			close(own.done)
			return err
		}
	}
	return ErrNotLeader
}

func (h *Host) probesSent(m members) (sent uint64) {
	for _, voters := range [...][]uint64{m.Voters, m.Outgoing} {
		for _, node := range voters {
			if node != h.id {
				sent += h.peer(node).probes.sent.Load()
			}
		}
	}
	return sent
}

func (l *Lead) awaitQuorum(ctx context.Context, members members) error {
	g, h := l.group, l.group.host
	asked := make(map[uint64]uint64, 8)
	probedAt := int64(-1)
	return l.until(ctx, &h.probed, func() bool {
		again := probedAt != h.now() // The last probe may be lost, or its answer from before the Lead's term.
		probedAt = h.now()
		return members.quorum(func(node uint64) bool {
			if node == h.id {
				return true
			}
			p := h.peer(node)
			if asked[node] == 0 {
				asked[node] = p.probe()
			} else if a := p.probes.answered.Load(); a != nil && a.number >= asked[node] && a.of(g.id).term == l.term {
				return true
			} else if again {
				p.probe()
			}
			return false
		})
	})
}

// until waits for something that changes only before b fires, and fails if the Lead has ended.
func (l *Lead) until(ctx context.Context, b *syncx.Broadcast, holds func() bool) error {
	for !holds() && l.ctx.Err() == nil {
		if fired := b.Wait(); !holds() {
			select {
			case <-fired:
			case <-l.ctx.Done():
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	if l.ctx.Err() != nil {
		return ErrNotLeader
	}
	return nil
}
