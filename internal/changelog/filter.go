package changelog

import (
	"slices"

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
