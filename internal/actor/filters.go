package actor

import "strings"

// Filters says which collections a repo's copy has records of: those that pass every one of
// some filters. Each byte is the number of a filter that the mirror has had, and the
// last is the one that the copy was last filtered with. The empty set stands for filter 0.
//
// When the mirror's filter changes, each copy is refiltered with the new one, which drops what that leaves
// out. The earlier filters stay in the set only while they keep something out, until a fetch brings it.
type Filters string

// Only returns the set of one filter.
func Only(filter uint8) Filters {
	if filter == 0 {
		return ""
	}
	return Filters([]byte{filter})
}

// Numbers returns the filters in the set.
func (f Filters) Numbers() []uint8 {
	if f == "" {
		return []uint8{0}
	}
	return []uint8(f)
}

// With returns the set with a filter added as the last.
func (f Filters) With(filter uint8) Filters {
	last := string([]byte{filter})
	if earlier := strings.ReplaceAll(string(f.Numbers()), last, ""); earlier != "" {
		return Filters(earlier + last)
	}
	return Only(filter)
}

// NeedsRefiltering reports whether a filter has yet to be applied to the copy.
func (s *State) NeedsRefiltering(filter uint8) bool {
	numbers := s.Filters.Numbers()
	return s.Loaded() && numbers[len(numbers)-1] != filter
}

// Lacks reports whether an active account has records that the mirror now keeps and has yet to fetch.
func (s *State) Lacks() bool { return len(s.Filters) > 1 && s.Served() }

// Refiltered records the copy's new filters.
func (r *Repo) Refiltered(filters Filters) {
	lacked := r.Lacks()
	if r.Filters, r.ParkFailures = filters, 0; lacked && !r.Lacks() {
		r.Review = r.Inbox > 0
		r.catchUp()
	}
}
