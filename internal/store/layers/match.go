package layers

import (
	"bytes"
	"slices"

	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// Lists counts the prefixes that a range names.
func (r Range) Lists() int { return 1 + len(r.With) + len(r.Without) }

// match shows fn, in order, each wide key after r.After at which the range's own list stops, and whether that is an entry which its
// other lists let through. Owners are not looked up. A cursor is what follows base in a key, and then tail. Unless only is 0, only that repo's entries match.
func (x *Scanner) match(r Range, only uint32, base kv.Key, tail []byte, fn func(k, value []byte, matches bool) bool) {
	prefix := x.start.Escaped(r.Prefix).Clip()
	span := r.within(prefix, kv.Key.Escaped)
	if end := len(r.After) - len(tail) - 2; end > 0 { // Seek to the key, and leave the rest to the comparison below.
		span = entriesFrom(span, append(base, r.After[:end]...))
	}
	rows, others := x.walkAt(0), x.newSieve(r)
	var k kv.Key
	leap, wanted := slices.Clone(prefix), len(r.After) == 0
	for rows.start(span, span); rows.valid(); {
		k = append(k[:0], rows.key()...)
		wanted = wanted || r.follows(slices.Concat(k[len(base):], tail))
		value, next := rows.value(), k[len(prefix):]
		matches := wanted && rows.present() && (only == 0 || repoOf(k[:len(k)-2]) == only)
		if matches && others != nil {
			matches, next = others.passes(next)
		}
		if wanted && !fn(k, value, matches) || next == nil {
			return
		}
		for rows.step(); rows.valid() && bytes.Equal(rows.key(), k); {
			rows.step()
		}
		if others != nil && !matches {
			leap = append(leap[:len(prefix)], next...)
			rows.leap(span, leap)
		}
	}
}

func (x *Scanner) walkAt(i int) *walk {
	for len(x.walks) <= i {
		x.walks = append(x.walks, x.newWalk())
	}
	return x.walks[i]
}

// matchAhead bounds what each run and layer fetches at a time, since a long walk may have hundreds of them in each list.
const matchAhead = 32 << 10

func (w *walk) step() {
	w.heap[0].ahead = min(w.heap[0].ahead, matchAhead)
	w.next()
}

// leap is skipTo, after a few steps. Between dense lists those nearly always get there, and cost less.
func (w *walk) leap(span kv.Span, wide []byte) {
	for range 4 {
		if !w.valid() || !w.before(w.key(), wide) {
			return
		}
		w.step()
	}
	w.skipTo(span, wide)
}

// value is valid until the next step.
func (w *walk) value() []byte { return w.heap[0].row().Value }

// sieve is a range's other lists.
type sieve struct{ with, without []companion }

// newSieve returns nil if there are none.
func (x *Scanner) newSieve(r Range) *sieve {
	if r.Lists() == 1 {
		return nil
	}
	all := make([]companion, 0, r.Lists()-1)
	for i, prefix := range slices.Concat(r.With, r.Without) {
		start := x.start.Escaped(prefix).Clip()
		all = append(all, companion{walk: x.walkAt(1 + i), span: kv.Span{Lo: start, Hi: start.End(), Reverse: r.Reverse}, sought: slices.Clone(start)})
	}
	return &sieve{all[:len(r.With)], all[len(r.With):]}
}

// passes judges the entry whose wide key ends in rest. The scan may leap to next, and ends if that is nil.
func (s *sieve) passes(rest []byte) (_ bool, next []byte) {
	for i := range s.with {
		if found, next := s.with[i].has(rest); !found {
			return false, next
		}
	}
	for i := range s.without {
		if found, _ := s.without[i].has(rest); found {
			return false, rest
		}
	}
	return true, rest
}

// companion finds the entries under one of a range's other prefixes, in the scan's order.
type companion struct {
	*walk
	span   kv.Span
	sought kv.Key
	begun  bool
}

// has reports whether there is an entry whose wide key ends in rest. next is how the first key that is not before it ends, or nil.
func (c *companion) has(rest []byte) (found bool, next []byte) {
	c.sought = append(c.sought[:len(c.span.Lo)], rest...)
	if !c.begun {
		left := leftOf(c.span, c.sought)
		c.start(left, left)
		c.begun = true
	}
	if c.leap(c.span, c.sought); !c.valid() {
		return false, nil
	}
	return bytes.Equal(c.key(), c.sought) && c.present(), c.key()[len(c.span.Lo):]
}
