// Package collections chooses records by the name of their collection, for a
// partial mirror and for a feed's consumer alike.
package collections

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/larkfeed/atmirror/internal/atp"
)

// Filter is a sorted set of exact names and of prefixes that end in "*". The
// empty filter matches everything.
type Filter []string

// Parse checks patterns such as "app.bsky.feed.post" and "app.bsky.graph.*".
// Their order, repeats, surrounding space and empty entries do not matter.
func Parse(patterns []string) (Filter, error) {
	var f Filter
	for _, p := range patterns {
		if p = strings.TrimSpace(p); p == "" {
			continue
		}
		example := p
		if prefix, ok := strings.CutSuffix(p, "*"); ok {
			example = prefix + "a.b.c"
		}
		if !atp.ValidNSID(example) {
			return nil, fmt.Errorf("%q is neither a collection, like app.bsky.feed.post, nor a prefix, like app.bsky.graph.*", p)
		}
		f = append(f, p)
	}
	if slices.Contains(f, "*") {
		return nil, nil
	}
	slices.Sort(f)
	return slices.Compact(f), nil
}

// Match reports whether the filter lets a collection through.
func (f Filter) Match(collection string) bool {
	for _, p := range f {
		if prefix, ok := strings.CutSuffix(p, "*"); p == collection || ok && strings.HasPrefix(collection, prefix) {
			return true
		}
	}
	return len(f) == 0
}

// Covers reports whether f lets through all that another filter does.
func (f Filter) Covers(other Filter) bool {
	// A prefix matches the longer ones as it does names.
	return len(f) == 0 || len(other) > 0 && !slices.ContainsFunc(other, func(p string) bool { return !f.Match(p) })
}

// CheckOverlap refuses a narrower filter that has a pattern of which f lets nothing through.
func (f Filter) CheckOverlap(narrower Filter) error {
	for _, p := range narrower {
		if !f.Match(p) && !slices.ContainsFunc(f, Filter{p}.Match) { // A prefix matches the longer ones as it does names.
			return fmt.Errorf("the mirror keeps only %s, so it has nothing of %s", strings.Join(f, ", "), p)
		}
	}
	return nil
}

// Range is the paths from Lo up to but not including Hi, where "" is no limit.
type Range struct{ Lo, Hi string }

// Ranges returns, in order, where the paths of the collections are, from a path on.
func (f Filter) Ranges(from string) (ranges []Range) {
	if len(f) == 0 {
		return []Range{{Lo: from}}
	}
	var all []Range
	for _, pattern := range f {
		prefix, wild := strings.CutSuffix(pattern, "*")
		if !wild {
			prefix += "/"
		}
		all = append(all, Range{prefix, prefix + "\xff"})
	}
	slices.SortFunc(all, func(a, b Range) int { return cmp.Compare(a.Lo, b.Lo) })
	for _, r := range all {
		if r.Lo = max(r.Lo, from); r.Lo < r.Hi {
			ranges, from = append(ranges, r), r.Hi
		}
	}
	return ranges
}
