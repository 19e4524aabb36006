package replica

import (
	"context"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/syncx"
	pb "go.etcd.io/raft/v3/raftpb"
)

// stamp says which Lead made a proposal, and which of its proposals it is: the low half of the term,
// then a count from 1. It takes the place of the sequence number in the batch's header.
type stamp uint64

func stampOf(repr []byte) stamp { return stamp(binary.BigEndian.Uint64(repr)) }

func makeStamp(term uint64, count uint32) stamp { return stamp(term<<32 | uint64(count)) }

func (s stamp) inTerm(term uint64) bool { return uint32(s>>32) == uint32(term) }

// follows reports whether a proposal, in an entry of the given term, is the one due after prev.
func (s stamp) follows(prev stamp, term uint64) bool {
	if !prev.inTerm(term) {
		prev = 0
	}
	return s == makeStamp(term, uint32(prev)+1)
}

func isProposal(e *pb.Entry) bool {
	return e.GetType() == pb.EntryNormal && len(e.Data) > 0 || sideLoaded(e)
}

type proposal struct {
	lead *Lead
	repr []byte
	kind *pb.EntryType
}

// Lead is the right to write to one group, for one term.
type Lead struct {
	group  *group
	term   uint64
	ctx    context.Context
	cancel context.CancelFunc
	noRoom atomic.Bool
	round  atomic.Pointer[probeRound] // of Confirm, while it lasts

	committed time.Time // it belongs to the applier

	announcements atomic.Uint64
	announced     map[uint64]*announcement // it belongs to the group's goroutine

	mu        sync.Mutex
	count     uint32
	callbacks []func() // one for each unapplied proposal
}

// Lead returns the group's current Lead if this node holds it, else nil. It is cheap.
func (h *Host) Lead(group uint16) *Lead {
	if g := h.group(group); g != nil {
		if l := g.handedOut.Load(); l != nil && l.ctx.Err() == nil {
			return l
		}
	}
	return nil
}

// Context ends when the lead is lost. Another Lead may follow, but only after this one's OnLead call
// has returned and none of its proposals can still apply.
func (l *Lead) Context() context.Context { return l.ctx }

// Propose replicates the repr of a Pebble batch, and owns it from then on. Its keys start with the
// group's two big-endian bytes, perhaps plus 0x4000 or 0x8000, and a third that is not 0.
// Propose never blocks. What commits is always a prefix of the proposals. applied, if not nil, runs
// in order after the local apply, must not block, and never runs for an entry that did not commit.
// A batch of more than MaxEntryBytes ends the Lead.
func (l *Lead) Propose(repr []byte, applied func()) {
	// In the log, a bad batch would stop every replica at every start.
	if len(repr) > MaxEntryBytes {
		l.refuse(len(repr))
		return
	}
	must(checkBatch(l.group.id, repr))
	kind := typeOf(repr)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ctx.Err() != nil {
		return
	}
	l.count++
	binary.BigEndian.PutUint64(repr, uint64(makeStamp(l.term, l.count)))
	l.callbacks = append(l.callbacks, applied)
	l.group.leave(func(box *mailbox) { box.proposals = append(box.proposals, proposal{l, repr, kind}) })
}

// Committed is for Propose's callback. It returns when this node learnt that the entry was committed.
func (l *Lead) Committed() time.Time { return l.committed }

// refuse ends the Lead, since later proposals build on the one that is too large. The
// election waits a second, in case the next Lead begins with the same write.
func (l *Lead) refuse(bytes int) {
	l.cancel()
	l.group.logger.Error("a write is too large for the log, so it fails and the lead begins again", "bytes", bytes, "limit", MaxEntryBytes)
	go func() {
		if syncx.Sleep(l.group.ctx, time.Second) {
			l.Resign()
		}
	}()
}

// noteApplied runs the callbacks of the next n proposals.
func (l *Lead) noteApplied(n int) {
	l.mu.Lock()
	due := l.callbacks[:n:n]
	l.callbacks = l.callbacks[n:]
	l.mu.Unlock()
	for _, fn := range due {
		if fn != nil {
			fn()
		}
	}
	clear(due)
}

// Strained reports whether backfill must yield, because a live replica's store is unhealthy.
func (l *Lead) Strained() bool {
	return l.group.strained.Load() || l.group.host.strained()
}

// WaitsForRoom reports whether proposals are held because this disk, or too many of the others, are full.
func (l *Lead) WaitsForRoom() bool { return l.noRoom.Load() }

// Resign ends the Lead. The group elects again at once, most likely this node.
func (l *Lead) Resign() {
	l.cancel()
	g := l.group
	g.call(func() {
		if g.advance(); g.lead == l {
			g.reelect()
		}
	})
}

func (g *group) beginLead() {
	if g.lead != nil || !g.established() {
		return
	}
	l := &Lead{group: g, term: g.hard.Term, announced: map[uint64]*announcement{}}
	l.ctx, l.cancel = context.WithCancel(g.ctx)
	previous, done := g.leadDone, make(chan struct{})
	g.lead, g.leadDone, g.changingAt = l, done, 0
	// All that was ever committed is applied, so there is nothing left to catch up with.
	g.setReady(true)
	g.host.gauges.leads.Add(1)
	g.logger.Debug("leading", "term", l.term)
	g.host.workers.Go(func() {
		defer close(done)
		if previous != nil {
			<-previous
		}
		g.handedOut.Store(l)
		if g.host.cfg.OnLead != nil && l.ctx.Err() == nil {
			g.host.cfg.OnLead(g.id, l)
		}
	})
}

func (g *group) endLead() {
	if g.lead != nil {
		g.logger.Debug("no longer leading", "term", g.lead.term)
		g.lead.cancel()
		g.lead, g.held = nil, nil
	}
}

// propose gives Raft the held proposals, unless it would drop them or they could not be stored.
func (g *group) propose() {
	if len(g.held) == 0 {
		return
	}
	noRoom := g.diskFull() || g.shortOfRoom()
	if g.lead != nil {
		g.lead.noRoom.Store(noRoom)
	}
	if noRoom || g.transferring() {
		g.touch()
		return
	}
	entries := make([]*pb.Entry, len(g.held))
	for i, p := range g.held {
		entries[i] = &pb.Entry{Type: p.kind, Data: p.repr}
	}
	clear(g.held)
	g.held = g.held[:0]
	if err := g.node.Step(&pb.Message{Type: pb.MsgProp.Enum(), From: &g.host.id, Entries: entries}); err != nil {
		g.logger.Warn("a proposal was dropped", "err", err)
		g.reelect()
	}
}
