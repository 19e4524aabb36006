package raftlog

import (
	"math"

	"github.com/larkfeed/atmirror/internal/crashpoint"
)

// The groups' new bounds are on disk and the segments before them still exist: those must be ignored.
var beforeDelete = crashpoint.New("log-before-delete")

// Retention says which of a group's entries may go. The zero value keeps them all.
type Retention struct {
	// Flushed is the last entry whose writes are on disk in the data store. Later ones always stay.
	Flushed uint64
	// Replicated is the last entry that every replica has. Later ones stay while the log is in its limit.
	Replicated uint64
	// Pinned is the entry at which a snapshot now being sent was taken, or 0. Later ones stay while
	// the log is within Limits.Pinned.
	Pinned uint64
}

// Retain tells Trim what the group still needs.
func (g *Group) Retain(r Retention) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.retention = r
}

// Limits are sizes of the log, in bytes.
type Limits struct {
	Kept   int64 // for replicas that are behind
	Pinned int64 // for snapshots
}

// Trim deletes, in the background, the oldest segments that the groups' Retention allows under limits.
func (l *Log) Trim(limits Limits) {
	l.mu.Lock()
	l.trimTo = &limits
	l.mu.Unlock()
	l.wake.Raise()
}

func (l *Log) trim(limits Limits) {
	if limits.Kept <= 0 { // The disk is short of space.
		defer l.dropSpares()
	}
	size, count := l.bytes.Load(), l.active.count
	for _, s := range l.sealed {
		count += s.count
	}
	// The first n segments can go. Past a pinned one, the other groups still forget their
	// entries, so that however long a snapshot takes, memory holds only its group's.
	n := 0
	for i, s := range l.sealed {
		over := size > limits.Kept || l.opts.MaxEntries > 0 && count > l.opts.MaxEntries || l.shred.overdue(s)
		if i == n || !s.passed {
			released, pinned := l.release(s, over, i > n || size <= limits.Pinned)
			if !released {
				break
			}
			s.passed = true
			if i == n && !pinned {
				n++
			}
		}
		size, count = size-s.weight(), count-s.count
	}
	if n == 0 {
		return
	}
	l.choreDone()
	defer l.choreDone()
	l.putStates()
	l.sync()
	l.extent.first = max(l.extent.first, l.sealed[n-1].number+1)
	must(l.supersedeExtent())
	beforeDelete.Hit()
	for _, s := range l.sealed[:n] {
		l.retire(s)
	}
	l.sealed = l.sealed[n:]
}

func (l *Log) putStates() {
	for _, id := range l.Groups() {
		g := l.Group(id)
		g.mu.Lock()
		state := g.stateLocked()
		g.mu.Unlock()
		l.putState(id, state)
	}
}

// release makes the groups forget their entries in a segment, and reports whether all of them could.
// With keepPins it leaves out those whose snapshots need the segment, and says if there are any.
func (l *Log) release(s *segment, overLimit, keepPins bool) (released, pinned bool) {
	cuts := map[*Group]uint64{}
	for id, top := range s.tops {
		g := l.Group(id)
		g.mu.Lock()
		r, base, last := g.retention, g.base.Index, g.lastLocked()
		g.mu.Unlock()
		cut := min(top, last)
		if cut <= base {
			continue
		}
		if keepPins && r.Pinned != 0 && cut > r.Pinned {
			pinned = true
			continue
		}
		if cut > r.Flushed {
			// A group with no leader, or no data, would otherwise hold the whole log for ever.
			if cut = max(r.Flushed, base); !overLimit || !l.moveForward(g, cut, l.shred.overdue(s)) {
				return false, pinned
			}
		}
		if cut > base && cut > r.Replicated && !overLimit {
			return false, pinned
		}
		cuts[g] = cut
	}
	for g, cut := range cuts {
		g.mu.Lock()
		g.advanceLocked(cut)
		g.mu.Unlock()
	}
	return true, pinned
}

// moveForward copies a stalled group's entries after index to the active segment, and reports
// whether it did. A group that still takes entries will have them flushed soon enough.
func (l *Log) moveForward(g *Group, index uint64, shredding bool) bool {
	g.mu.Lock()
	tail := g.slots[max(index, g.base.Index)-g.base.Index:]
	var size int64
	for _, s := range tail {
		size += int64(s.size)
	}
	// A quiet log may never begin two more segments.
	stalled := len(tail) > 0 && (tail[len(tail)-1].segment+2 < l.active.number || shredding && tail[len(tail)-1].segment <= l.shred.last)
	g.mu.Unlock()
	return stalled && size <= 8*l.opts.SegmentBytes && l.copyAfter(g, index)
}

// finishMove copies the rest of a group's entries if a crash came after only the first were moved. Otherwise, once
// those copies' originals were trimmed, replay would take them for a new leader's, and drop all that follows them.
func (l *Log) finishMove(g *Group) {
	for i := 1; i < len(g.slots); i++ {
		if g.slots[i].before(g.slots[i-1]) {
			l.copyAfter(g, g.base.Index+uint64(i)) // An entry that cannot be read is dealt with when it is needed.
			return
		}
	}
}

func (s slot) before(t slot) bool {
	return s.segment < t.segment || s.segment == t.segment && s.offset < t.offset
}

// copyAfter writes a group's entries after index again, and reports whether it could read them.
func (l *Log) copyAfter(g *Group, index uint64) bool {
	_, _, last := g.State()
	entries, err := g.Entries(index+1, last.Index+1, math.MaxUint64)
	if err != nil {
		return false
	}
	moved := make([]slot, len(entries))
	for i, e := range entries {
		moved[i] = l.putEntry(g.id, e)
	}
	l.sync()
	g.mu.Lock()
	copy(g.slots[len(g.slots)-len(moved):], moved)
	g.mu.Unlock()
	for _, s := range l.sealed {
		if s.tops[g.id] > index {
			s.tops[g.id] = index
		}
	}
	return true
}

// retire deletes a segment that no group refers to, or keeps its file for reuse.
func (l *Log) retire(s *segment) {
	l.filesMu.Lock() // Waits for the readers that found an entry there.
	l.bytes.Add(-s.weight())
	l.filesMu.Unlock()
	s.bodies.release()
	summary, spare := l.path(s.number, summarySuffix), l.path(s.number, spareSuffix)
	must(l.opts.FS.Rename(l.path(s.number, segmentSuffix), spare))
	if len(l.spares) == maxSpares || s.number <= l.shred.last {
		l.remover.remove(summary, spare)
	} else {
		l.spares = append(l.spares, spare)
		l.remover.remove(summary)
	}
}

func (l *Log) dropSpares() {
	if len(l.spares) > 0 {
		l.remover.remove(l.spares...)
		l.spares = nil
	}
}
