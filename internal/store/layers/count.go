package layers

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// Effort bounds a walk that gives no page. Rows bound its CPU, and time its waits for the disk.
type Effort struct {
	// The walk stops once it has been through so many rows, or Until has come, unless that is zero.
	Rows  int
	Until time.Time
	// Step is called every few rows. Its error ends the walk, and is left in Err.
	Step func() error
	Err  error

	unstepped int
}

const (
	// A step takes well under a millisecond, unless each of its rows is a seek.
	stepRows = 1024
	// A row weighs one for each rowBytes. A look in another list weighs as much as listRows, and one for an owner as ownerRows.
	rowBytes, listRows, ownerRows = 64, 7, 16
)

// spend reports whether the walk may go on.
func (e *Effort) spend(rows int) bool {
	if e.Rows, e.unstepped = e.Rows-rows, e.unstepped+rows; e.unstepped >= stepRows {
		e.step()
	}
	return e.Rows > 0
}

func (e *Effort) step() {
	if e.unstepped = 0; e.Err == nil {
		e.Err = e.Step()
	}
	if e.Err != nil || !e.Until.IsZero() && time.Now().After(e.Until) {
		e.Rows = 0
	}
}

// matchWithin is match for as long as an effort lasts, but for one key at least. It returns the last cursor if it stopped, or fn did.
// Unless last is nil, the range ends at that cursor.
func (x *Scanner) matchWithin(r Range, last []byte, e *Effort, fn func(k, value []byte) bool) (stopped []byte) {
	if e.step(); e.Err != nil {
		return nil
	}
	weight, end := 1+listRows*(r.Lists()-1), Range{After: last, Reverse: r.Reverse}
	x.match(r, 0, x.start, nil, func(k, value []byte, matches bool) bool {
		cursor := k[len(x.start):]
		if last != nil && end.follows(cursor) {
			return false
		} else if more := !matches || fn(k, value); !e.spend(weight*(1+(len(k)+len(value))/rowBytes)) || !more {
			stopped = bytes.Clone(cursor)
		}
		return stopped == nil
	})
	return stopped
}

// Tally counts a range's entries, and the repos that wrote them. If it stopped at a bound, it is of those up to the cursor Next.
type Tally struct {
	Entries, Repos int64
	Next           []byte
}

// Owners are looked up mostUnknown at a time, or once mostPending entries wait for them.
const mostUnknown, mostPending = 8 << 10, 256 << 10

// Tallier counts ranges, one after another. It looks each owner up once.
type Tallier struct {
	*Scanner
	effort  *Effort
	marks   ownerMarks
	pending []pendingEntry
	unknown []ownerID
}

// pendingEntry waits for its owner to be looked up. Its range is that of a round of the marks.
type pendingEntry struct {
	owner ownerID
	round int
}

// Tallier returns one.
func (x *Reading) Tallier(e *Effort) *Tallier {
	return &Tallier{Scanner: x.Scanner(), effort: e, marks: ownerMarks{pages: make([][]*marksPage, len(x.places))}}
}

// Count stops at the range's Limit, unless that is 0. Once the effort is spent, later ranges get nowhere.
// Unless last is nil, the range ends at that cursor.
func (x *Tallier) Count(r Range, last []byte) Tally { return x.countAsOne(r, []Range{r}, last)[0] }

// CountEach is Count for some ranges. Those that go on from one another, as a chart's do, take one walk.
func (x *Tallier) CountEach(ranges []Range) (all []Tally) {
	for len(all) < len(ranges) {
		left := ranges[len(all):]
		whole, n := left[0], 1
		for n < len(left) && whole.extend(left[n]) {
			n++
		}
		all = append(all, x.countAsOne(whole, left[:n], nil)...)
	}
	return all
}

// extend adds a range, if that begins where r ends and differs in nothing else.
func (r *Range) extend(next Range) bool {
	plain := func(r Range) bool {
		return r.Limit == 0 && len(r.After) == 0 && (len(r.To) == 0 || bytes.Compare(r.From, r.To) <= 0)
	}
	alike := func(a, b [][]byte) bool { return slices.EqualFunc(a, b, bytes.Equal) }
	end, start, nextEnd := &r.To, next.From, next.To
	if r.Reverse {
		end, start, nextEnd = &r.From, next.To, next.From
	}
	if len(start) == 0 || !bytes.Equal(*end, start) || !plain(*r) || !plain(next) || r.Reverse != next.Reverse ||
		!bytes.Equal(r.Prefix, next.Prefix) || !alike(r.With, next.With) || !alike(r.Without, next.Without) {
		return false
	}
	*end = nextEnd
	return true
}

// countAsOne counts the parts of a range, up to the one in which it stops.
func (x *Tallier) countAsOne(whole Range, parts []Range, last []byte) []Tally {
	if x.marks.round > 0 && x.effort.Rows <= 0 {
		return []Tally{{Next: x.beforeFirst(parts[0])}}
	}
	first, prefix := x.marks.round+1, x.start.Escaped(whole.Prefix).Clip()
	tallies, at, span := make([]Tally, len(parts)), 0, parts[0].within(prefix, kv.Key.Escaped)
	moveTo := func(k []byte) {
		for at+1 < len(parts) && (span.Reverse && bytes.Compare(k, span.Lo) < 0 || !span.Reverse && bytes.Compare(k, span.Hi) >= 0) {
			at++
			span = parts[at].within(prefix, kv.Key.Escaped)
		}
	}
	next := x.matchWithin(whole, last, x.effort, func(k, _ []byte) bool {
		id := ownerOf(k)
		moveTo(k)
		if x.pending = append(roomy(x.pending, 1), pendingEntry{id, first + at}); x.marks.of(id).known.set(id) {
			x.unknown = append(x.unknown, id)
		}
		if len(x.unknown) < mostUnknown && len(x.pending) < mostPending && int(tallies[0].Entries)+len(x.pending) != whole.Limit {
			return true
		}
		x.addPending(tallies, first)
		return whole.Limit == 0 || int(tallies[0].Entries) < whole.Limit
	})
	x.addPending(tallies, first)
	if x.marks.round = first + at; next == nil {
		return tallies
	}
	moveTo(slices.Concat(x.start, next))
	tallies[at].Next = next
	return tallies[:at+1]
}

// beforeFirst returns a cursor just before the first key of a range's own list, or nil if it has none. It looks in no other list.
func (x *Tallier) beforeFirst(r Range) (cursor []byte) {
	r.With, r.Without = nil, nil
	x.match(r, 0, x.start, nil, func(k, _ []byte, _ bool) bool {
		suffix := binary.BigEndian.Uint64(k[len(k)-wideSuffix:]) - 1 // No repo is 0.
		if r.Reverse {
			suffix += 2
		}
		cursor = binary.BigEndian.AppendUint64(bytes.Clone(nameOf(k)[len(x.start):]), suffix)
		return false
	})
	x.effort.step()
	return cursor
}

// addPending takes the tallies of the rounds from one on.
func (x *Tallier) addPending(tallies []Tally, first int) {
	x.eachServed(x.unknown, x.effort, func(id ownerID, _ []byte) { x.marks.of(id).served.set(id) })
	for _, e := range x.pending {
		t := &tallies[e.round-first]
		if x.marks.round = e.round; !x.marks.of(e.owner).served.has(e.owner) {
			continue
		} else if t.Entries++; x.marks.see(e.owner) {
			t.Repos++
		}
	}
	x.pending, x.unknown = x.pending[:0], x.unknown[:0]
}

// Packed is many byte strings in one.
type Packed struct {
	Bytes []byte
	Ends  []uint32
}

// NewPacked returns one with room for so many, of so many bytes in all.
func NewPacked(count, size int) Packed {
	return Packed{make([]byte, 0, size), make([]uint32, 0, count)}
}

// Add appends one.
func (p *Packed) Add(b []byte) {
	p.Bytes = append(roomy(p.Bytes, len(b)), b...)
	p.Ends = append(roomy(p.Ends, 1), uint32(len(p.Bytes)))
}

// roomy doubles a slice that has no room for so many more. append would copy a large one five times over.
func roomy[T any](s []T, more int) []T {
	if cap(s)-len(s) >= more {
		return s
	}
	return slices.Grow(s, len(s)+more)
}

// At returns one.
func (p *Packed) At(i int) []byte { return p.Bytes[p.start(i):p.Ends[i]:p.Ends[i]] }

func (p *Packed) start(i int) uint32 {
	if i == 0 {
		return 0
	}
	return p.Ends[i-1]
}

// Hits are a range's entries, in its order and in few allocations.
type Hits struct {
	// Rests has what follows the range's prefix in each cursor.
	Rests, Values Packed
	// Owners has each one's place in DIDs. That of one that is not served is empty.
	Owners []uint32
	DIDs   []string
	// Next is the last cursor, if there may be more.
	Next []byte
}

// hitBytes and didBytes are what a hit and an owner take beside their contents.
const hitBytes, didBytes = 12, 64

// Hits stops at the range's Limit, or once they take so many bytes. It returns what they take.
func (x *Reading) Hits(r Range, mostBytes int, e *Effort) (h Hits, size int) {
	rows, places := x.Scanner(), map[ownerID]uint32{}
	prefix := len(rows.start.Escaped(r.Prefix))
	var unknown []ownerID
	lookUp := func() {
		x.eachServed(unknown, e, func(id ownerID, did []byte) { h.DIDs[places[id]] = string(did) })
		unknown = unknown[:0]
	}
	h.Next = rows.matchWithin(r, nil, e, func(k, value []byte) bool {
		id := ownerOf(k)
		place, known := places[id]
		if !known {
			place = uint32(len(h.DIDs))
			places[id], h.DIDs, size = place, append(roomy(h.DIDs, 1), ""), size+didBytes
			if unknown = append(unknown, id); len(unknown) == mostUnknown {
				lookUp()
			}
		}
		h.Rests.Add(k[prefix:])
		h.Values.Add(value)
		h.Owners, size = append(roomy(h.Owners, 1), place), size+len(k)+len(value)+hitBytes-wideSuffix
		return size < mostBytes && len(h.Owners) < r.Limit
	})
	lookUp()
	return h, size
}

// AppendKey appends the rest of a hit's key.
func (h *Hits) AppendKey(dst []byte, i int) []byte {
	for rest := nameOf(h.Rests.At(i)); ; {
		zero := bytes.IndexByte(rest, 0)
		if zero < 0 {
			return append(dst, rest...)
		}
		dst, rest = append(dst, rest[:zero+1]...), rest[min(zero+2, len(rest)):]
	}
}

// Cursor returns that of a hit of the range.
func (r Range) Cursor(rest []byte) []byte { return slices.Concat(kv.Key(nil).Escaped(r.Prefix), rest) }

// Rest undoes Cursor.
func (r Range) Rest(cursor []byte) []byte { return cursor[len(r.Cursor(nil)):] }
