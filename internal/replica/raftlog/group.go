package raftlog

import (
	"fmt"
	"sync"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// recentBytes bounds the entries that a group keeps in memory until they are applied.
const recentBytes = 8 << 20

// slot is the term and place of one entry.
type slot struct {
	term                  uint64
	segment, offset, size uint32
}

// Group is one group's log. Its Entries, Term, FirstIndex and LastIndex are those of raft.Storage.
type Group struct {
	log *Log
	id  uint16

	mu         sync.Mutex
	hard       HardState
	base       Position    // the entry before the first
	slots      []slot      // the entries after base
	recent     []*pb.Entry // the last few of them
	recentSize int64
	retention  Retention
	replayed   *replayed // only while the log is opened
}

// Append queues entries, which replace any from the first one's index on, and the hard state. done
// runs on the writer once they and all earlier writes are on disk, and must not block.
func (g *Group) Append(hard HardState, entries []*pb.Entry, done func()) {
	g.log.enqueue(write{group: g, hard: hard, entries: entries, done: done})
}

// Write is Append, but waits.
func (g *Group) Write(hard HardState, entries ...*pb.Entry) {
	g.wait(write{group: g, hard: hard, entries: entries})
}

// Reset durably drops all entries. The log goes on after base.
func (g *Group) Reset(hard HardState, base Position) {
	g.wait(write{group: g, hard: hard, reset: &base})
}

func (g *Group) wait(w write) {
	done := make(chan struct{})
	w.done = func() { close(done) }
	g.log.enqueue(w)
	<-done
}

// State returns the hard state, the entry before the first, and the last entry.
func (g *Group) State() (hard HardState, base, last Position) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.hard, g.base, g.positionLocked(g.lastLocked())
}

// Has reports whether the log holds, or starts right after, the given entry.
func (g *Group) Has(p Position) bool {
	term, err := g.Term(p.Index)
	return err == nil && term == p.Term
}

// FirstIndex returns the index of the first entry.
func (g *Group) FirstIndex() (uint64, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.base.Index + 1, nil
}

// LastIndex returns the index of the last entry.
func (g *Group) LastIndex() (uint64, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.lastLocked(), nil
}

// Term returns the term of an entry, or of the one before the first.
func (g *Group) Term(index uint64) (uint64, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case index < g.base.Index:
		return 0, raft.ErrCompacted
	case index > g.lastLocked():
		return 0, raft.ErrUnavailable
	}
	return g.positionLocked(index).Term, nil
}

// Entries returns the entries from lo up to but not including hi: at least one, and then as many as
// fit in maxSize.
func (g *Group) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	g.log.filesMu.RLock()
	defer g.log.filesMu.RUnlock()
	entries, unread, err := g.locate(lo, hi, maxSize)
	if err != nil {
		return nil, err
	}
	r := reader{log: g.log}
	defer r.close()
	for i, s := range unread {
		if entries[i], err = g.read(&r, lo+uint64(i), s); err != nil {
			return nil, g.damaged(lo+uint64(i), err)
		}
	}
	return entries, nil
}

// locate returns the entries that are in memory, after a nil for each of those that must be read.
func (g *Group) locate(lo, hi, maxSize uint64) (entries []*pb.Entry, unread []slot, err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	last := g.lastLocked()
	if lo <= g.base.Index {
		return nil, nil, raft.ErrCompacted
	}
	if hi > last+1 {
		return nil, nil, raft.ErrUnavailable
	}
	firstRecent := last + 1 - uint64(len(g.recent))
	var size uint64
	for index := lo; index < hi; index++ {
		s := g.slots[index-g.base.Index-1]
		// No encoding of an entry adds more than this, so Raft's own count stays within maxSize.
		if size += uint64(s.size) + 32; size > maxSize && index > lo {
			break
		}
		if index >= firstRecent {
			entries = append(entries, g.recent[index-firstRecent])
		} else {
			entries, unread = append(entries, nil), append(unread, s)
		}
	}
	return entries, unread, nil
}

func (g *Group) read(r *reader, index uint64, s slot) (*pb.Entry, error) {
	b := make([]byte, headerBytes+s.size)
	if n, err := r.readAt(b, s); n < len(b) {
		return nil, fmt.Errorf("%s: %w", g.log.path(s.segment, segmentSuffix), err)
	}
	h, data, ok := parseRecord(b, s.segment)
	if !ok || h.group != g.id || h.Position != (Position{s.term, index}) {
		return nil, fmt.Errorf("%s: bad checksum at offset %d", g.log.path(s.segment, segmentSuffix), s.offset)
	}
	return &pb.Entry{Term: &h.Term, Index: &h.Index, Type: pb.EntryType(h.kind).Enum(), Data: data}, nil
}

// damaged forgets an unreadable entry if the data store no longer needs it; a replica that wants it
// gets a snapshot instead.
func (g *Group) damaged(index uint64, cause error) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if index > g.retention.Flushed {
		return fmt.Errorf("entry %d of group %d: %w: %w", index, g.id, cause, ErrDamaged)
	}
	g.advanceLocked(index)
	return raft.ErrCompacted
}

// Verify reads the entries after index, and their bodies, which the data store lacks. Open does not read sealed segments.
// If one is damaged and Options.OnDamage agrees, the group forgets it and those that follow.
func (g *Group) Verify(index uint64) error {
	hard, base, last := g.State()
	for next, size := max(index, base.Index)+1, uint64(bufferBytes); next <= last.Index; {
		entries, err := g.Entries(next, last.Index+1, size)
		for i := 0; i < len(entries) && err == nil; i++ {
			err = g.CheckBodies(entries[i])
		}
		if err == nil {
			next += uint64(len(entries))
			continue
		} else if size > 0 {
			size = 0 // One at a time, to find which it is.
			continue
		}
		if err := g.log.reportDamage(err); err != nil {
			return err
		}
		hard.Commit = min(hard.Commit, next-1)
		g.wait(write{group: g, hard: hard, forget: next})
		break
	}
	return nil
}

// Release says that entries up to index are applied and need not stay in memory.
func (g *Group) Release(index uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for len(g.recent) > 0 && g.recent[0].GetIndex() <= index {
		g.evictLocked()
	}
}

func (g *Group) lastLocked() uint64 { return g.base.Index + uint64(len(g.slots)) }

func (g *Group) positionLocked(index uint64) Position {
	if index == g.base.Index {
		return g.base
	}
	return Position{g.slots[index-g.base.Index-1].term, index}
}

func (g *Group) stateLocked() state { return state{hard: g.hard, base: g.base, last: g.lastLocked()} }

func (g *Group) restartLocked(base Position) {
	g.base, g.slots, g.recent, g.recentSize, g.retention = base, nil, nil, 0, Retention{}
}

// advanceLocked forgets the entries up to index.
func (g *Group) advanceLocked(index uint64) {
	if index <= g.base.Index {
		return
	}
	g.base, g.slots = g.positionLocked(index), g.slots[index-g.base.Index:]
	for len(g.recent) > len(g.slots) {
		g.evictLocked()
	}
}

// cutLocked forgets the entries from index on.
func (g *Group) cutLocked(index uint64) {
	g.slots, g.recent, g.recentSize = g.slots[:index-g.base.Index-1], nil, 0
}

func (g *Group) extendLocked(entries []*pb.Entry, slots []slot) {
	if len(entries) == 0 {
		return
	}
	if first := entries[0].GetIndex(); first <= g.lastLocked() {
		g.cutLocked(first)
	}
	g.slots = append(g.slots, slots...)
	g.recent = append(g.recent, entries...)
	g.recentSize += dataBytes(entries)
	for g.recentSize > recentBytes && len(g.recent) > 1 {
		g.evictLocked()
	}
}

func (g *Group) evictLocked() {
	g.recentSize -= int64(len(g.recent[0].Data))
	g.recent[0] = nil
	g.recent = g.recent[1:]
}
