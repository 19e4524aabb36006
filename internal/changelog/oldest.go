package changelog

import (
	"iter"
	"math"

	"github.com/larkfeed/atmirror/internal/store"
)

// OldestErasures returns the oldest erasure that is left of each of some repos.
func OldestErasures(v store.View, repos iter.Seq[string]) (found []store.Erasure, err error) {
	dids := map[string]bool{}
	for did := range repos {
		dids[did] = true
	}
	all, err := v.Erasures(math.MaxUint64, math.MaxInt)
	for _, erasure := range all {
		e, _, err := entryAt(v, erasure.Purge)
		if err != nil {
			return nil, err
		} else if dids[e.part.DID] {
			found, dids[e.part.DID] = append(found, erasure), false
		}
	}
	return found, err
}
