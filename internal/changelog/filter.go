package changelog

import (
	"cmp"
	"slices"
	"strings"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/collections"
)

// Detail says how much of each change a consumer gets.
type Detail string

// The levels of detail.
const (
	Full  Detail = "full"  // ops with the new and the old record
	New   Detail = "new"   // ops with the new record, and the CID of the old one
	Ops   Detail = "ops"   // ops with paths and CIDs only
	Heads Detail = "heads" // no ops
)

// Filter is what a reader wants of the changes.
type Filter struct {
	Detail Detail `json:"detail"`
	// Collections drops other ops, and commits and snapshots left with none.
	Collections collections.Filter `json:"collections,omitempty"`
	// DIDs, which must be sorted, drops other repos unless it is empty.
	DIDs []string `json:"dids,omitempty"`
	// ActiveOnly takes a hidden account's records back.
	ActiveOnly bool `json:"active_only,omitempty"`
	// AllRepos keeps a change that starts from nothing, and so has the repo's handle and host, even if it is left with no op.
	AllRepos bool `json:"all_repos,omitempty"`
}

func (f *Filter) wantsRepo(did string) bool {
	_, listed := slices.BinarySearch(f.DIDs, did)
	return listed || len(f.DIDs) == 0
}

// needsOp reports whether a change is left out unless an op matches. Account
// events pass any filter, or a consumer would keep serving a hidden account.
func (f *Filter) needsOp(c *Part) bool {
	return len(f.Collections) > 0 && (c.Kind == app.Commit || c.Kind == app.Snapshot) && (c.Since != 0 || !f.AllRepos)
}

// pathRange is the paths from lo up to but not including hi, where "" is no limit.
type pathRange struct{ lo, hi string }

// ranges returns, in order, where the paths of the wanted collections are, from a path on.
func (f *Filter) ranges(from string) (ranges []pathRange) {
	if len(f.Collections) == 0 {
		return []pathRange{{lo: from}}
	}
	var all []pathRange
	for _, pattern := range f.Collections {
		prefix, wild := strings.CutSuffix(pattern, "*")
		if !wild {
			prefix += "/"
		}
		all = append(all, pathRange{prefix, prefix + "\xff"})
	}
	slices.SortFunc(all, func(a, b pathRange) int { return cmp.Compare(a.lo, b.lo) })
	for _, r := range all {
		if r.lo = max(r.lo, from); r.lo < r.hi {
			ranges, from = append(ranges, r), r.hi
		}
	}
	return ranges
}
