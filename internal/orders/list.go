package orders

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// List is a list of exclusions. Orders has its lines that have a place, which may be liftings.
type List struct {
	Erased, Untracked, Blocked []string
	BlockedHosts               []string
	Orders                     []Order
}

// Lines returns the lines that have no place of their own, as orders at one.
func (l List) Lines(at Place) (lines []Order) {
	for i, names := range [][]string{l.Erased, l.Untracked, l.Blocked, l.BlockedHosts} {
		for _, name := range names {
			lines = append(lines, Order{[]Status{Erased, Untracked, Blocked, Blocked}[i], name, at})
		}
	}
	return lines
}

// All returns the lines in the sequence in which to merge them. It leaves out those that a later one replaces, which might delete records on the way.
func (l List) All() []Order { return append(SetOf(l.Orders).Sorted(), l.Lines(Unplaced)...) }

// OnlyExclusions leaves out the liftings, and what they lift.
func (l List) OnlyExclusions() List {
	l.Orders = slices.DeleteFunc(SetOf(l.Orders).Sorted(), func(o Order) bool { return !o.Status.Excludes() })
	return l
}

// WithoutPlaces is the list for a cluster whose version keeps none.
func (l List) WithoutPlaces() List {
	plain := List{Erased: slices.Clone(l.Erased), Untracked: slices.Clone(l.Untracked), Blocked: slices.Clone(l.Blocked), BlockedHosts: slices.Clone(l.BlockedHosts)}
	names := map[Topic]*[]string{Erasure: &plain.Erased, Tracking: &plain.Untracked, Hiding: &plain.Blocked, HostHiding: &plain.BlockedHosts}
	for _, o := range l.OnlyExclusions().Orders {
		to := names[o.Key().Topic]
		*to = append(*to, o.Name)
	}
	return plain
}

// ErrLifted refuses a list.
var ErrLifted = errors.New("the list has orders that were lifted, and does not say that they were given again")

// namedLines bounds the text of that error.
const namedLines = 20

// Check refuses unplaced lines that contradict a lifting in the set. Only the operator knows which came last.
func (s Set) Check(lines []Order) error {
	var named []string
	count := 0
	for _, o := range lines {
		if known := s[o.Key()]; o.Place == Unplaced && known.Status.Lifts() {
			if count++; count <= namedLines {
				named = append(named, fmt.Sprintf("%s,%s (lifted at %s)", o.Status, o.Name, known.Place))
			}
		}
	}
	if count == 0 {
		return nil
	} else if count > namedLines {
		named = append(named, fmt.Sprintf("and %d more", count-namedLines))
	}
	return fmt.Errorf("%w: %s. Delete those lines, or give each its later time in a column titled ordered_at", ErrLifted, strings.Join(named, "; "))
}
