package orders

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// List is what the operator has ruled out: accounts by DID, and hosts by URL.
type List struct {
	Erased       []string `json:"erased,omitempty"`
	Untracked    []string `json:"untracked,omitempty"`
	Blocked      []string `json:"blocked,omitempty"`
	BlockedHosts []string `json:"blocked_hosts,omitempty"`
	// Orders say when they were given, and may be liftings.
	Orders []Order `json:"orders,omitempty"`
}

// Len counts the entries.
func (l List) Len() int {
	return len(l.Erased) + len(l.Untracked) + len(l.Blocked) + len(l.BlockedHosts) + len(l.Orders)
}

// Add appends lines. Those without a place must be exclusions.
func (l *List) Add(lines ...Order) {
	names := [...]*[]string{Erasure: &l.Erased, Tracking: &l.Untracked, Hiding: &l.Blocked, HostHiding: &l.BlockedHosts}
	for _, o := range lines {
		if o.Place != Unplaced {
			l.Orders = append(l.Orders, o)
		} else {
			*names[o.Key().Topic] = append(*names[o.Key().Topic], o.Name)
		}
	}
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
func (l List) All() []Order {
	placed := slices.Clone(l.Orders)
	for i, o := range placed {
		if o.Status == Added && o.Place == Earliest { // It was written when orders got places, and so after every exclusion that has none.
			placed[i].Place++
		}
	}
	return append(SetOf(placed).Sorted(), l.Lines(Unplaced)...)
}

// OnlyExclusions leaves out the liftings, and what they lift.
func (l List) OnlyExclusions() List {
	l.Orders = slices.DeleteFunc(SetOf(l.Orders).Sorted(), func(o Order) bool { return !o.Status.Excludes() })
	return l
}

// WithoutPlaces sorts the exclusions by kind.
func (l List) WithoutPlaces() (plain List) {
	for _, o := range append(l.Lines(Unplaced), l.OnlyExclusions().Orders...) {
		plain.Add(Order{Status: o.Status, Name: o.Name})
	}
	return plain
}

// ErrLifted refuses a list.
var ErrLifted = errors.New("the list has orders that were lifted, and does not say that they were given again")

// AskAbout wraps a doubt about some lines.
func AskAbout(doubt error, lines []Order) error {
	return fmt.Errorf("%w: %s. Delete those lines, or give each the time at which you last ordered it, in a column titled ordered_at", doubt, Quote(lines))
}

// Quote gives the first few lines, for an error.
func Quote(lines []Order) string {
	const most = 20
	var named []string
	for _, o := range lines[:min(most, len(lines))] {
		named = append(named, string(o.Status)+","+o.Name)
	}
	if len(lines) > most {
		named = append(named, fmt.Sprintf("and %d more", len(lines)-most))
	}
	return strings.Join(named, "; ")
}

// Check refuses unplaced lines that contradict a lifting in the set. Only the operator knows which came last.
func (s Set) Check(lines []Order) error {
	lines = slices.DeleteFunc(slices.Clone(lines), func(o Order) bool { return o.Place != Unplaced || !s[o.Key()].Status.Lifts() })
	if len(lines) == 0 {
		return nil
	}
	return fmt.Errorf("%w; the first was lifted at %s", AskAbout(ErrLifted, lines), s[lines[0].Key()].Place)
}
