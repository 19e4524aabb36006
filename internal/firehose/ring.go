package firehose

import "github.com/larkfeed/atmirror/internal/atp"

// entryOverhead is charged for each kept frame on top of its bytes.
const entryOverhead = 96

// entry is a frame and its place in the stream. The two seqs differ only for a
// late frame, which takes the place of the newest one before it.
type entry struct {
	Frame
	place atp.Seq
	mark  Mark // of the frame at place
	// offset is the size of all that its section was given before it.
	offset int
}

// after reports whether a reader at pos may not have had this entry.
func (e *entry) after(pos atp.Seq) bool {
	return e.place > pos || e.place == pos && e.Seq != pos
}

func (e *entry) size() int { return len(e.Data) + entryOverhead }

// section is one shard's part of the ring.
type section struct {
	entries []entry
	first   int     // how many entries have left; an entry's index is first + its offset
	floor   atp.Seq // entries holds every frame of the shard above this
	added   int     // the size of all that it was given
	// released is the shard's replicated cursor. It is outdated from a
	// renumbering until it is seen to fall.
	released atp.Seq
	outdated bool
}

func (l *section) end() int { return l.first + len(l.entries) }

// bytesFrom returns the size of the entries from an index on.
func (l *section) bytesFrom(index int) int {
	if index = max(index, l.first); index >= l.end() {
		return 0
	}
	return l.added - l.entries[index-l.first].offset
}

// ring holds the recent frames of the live connection.
type ring struct {
	sections        []section
	bytes, maxBytes int
	// placed is false until the ring knows where in the stream it starts. Until
	// then head and the floors are zero and mean nothing.
	placed bool
	head   atp.Seq
	mark   Mark // of the frame at head
	// lostBelow is the position that a reader must have reached to be past the
	// newest suspected loss.
	lostBelow atp.Seq
	// marks has those of the newest frames, each at its seq modulo the length.
	marks [4096]seqMark
}

type seqMark struct {
	seq  atp.Seq
	mark Mark
}

func (r *ring) slot(seq atp.Seq) *seqMark { return &r.marks[int(seq)%len(r.marks)] }

// refutes reports whether the ring has had another frame under a cursor's seq.
func (r *ring) refutes(pos atp.Seq, mark Mark) bool {
	had := r.slot(pos)
	return pos != 0 && mark != 0 && had.seq == pos && had.mark != mark
}

// place starts an empty ring just after seq.
func (r *ring) place(seq atp.Seq) {
	r.placed, r.head, r.mark = true, seq, 0
	for i := range r.sections {
		r.sections[i].floor = seq
	}
}

// reset empties the ring and forgets its place.
func (r *ring) reset() {
	clear(r.marks[:])
	for i := range r.sections {
		l := &r.sections[i]
		r.evict(l, r.head, l.end())
		l.floor = 0
	}
	r.placed, r.head, r.lostBelow = false, 0, 0
}

func (r *ring) add(shard int, e entry) {
	l := &r.sections[shard]
	e.offset, l.added = l.added, l.added+e.size()
	l.entries = append(l.entries, e)
	r.bytes += e.size()
	for r.bytes > r.maxBytes {
		r.evictOldest(func(shard int) int { return r.sections[shard].end() })
	}
}

// skip records that a frame of the shard was not kept.
func (r *ring) skip(shard int) {
	l := &r.sections[shard]
	r.evict(l, r.head, l.end())
	l.floor = r.head
}

// evict drops the section's entries up to seq, but none from index limit on.
func (r *ring) evict(l *section, seq atp.Seq, limit int) {
	n := 0
	for ; n < len(l.entries) && l.first+n < limit && l.entries[n].place <= seq; n++ {
		r.bytes -= l.entries[n].size()
		l.floor = l.entries[n].place
	}
	clear(l.entries[:n])
	l.entries, l.first = l.entries[n:], l.first+n
}

// evictOldest drops about a sixteenth of the frames that come before each shard's
// limit, which spreads the cost of looking at every section over many frames. It
// reports whether there were any.
func (r *ring) evictOldest(limit func(shard int) int) bool {
	var longest []entry
	for i := range r.sections {
		if l := &r.sections[i]; limit(i)-l.first > len(longest) {
			longest = l.entries[:limit(i)-l.first]
		}
	}
	if len(longest) == 0 {
		return false
	}
	cut := longest[len(longest)/16].place
	for i := range r.sections {
		r.evict(&r.sections[i], cut, limit(i))
	}
	return true
}
