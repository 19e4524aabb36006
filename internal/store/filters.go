package store

import (
	"github.com/fxamacker/cbor/v2"

	"github.com/larkfeed/atmirror/internal/collections"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// FilterChange is how far a shard is with bringing its copies to the header's Collections.
type FilterChange struct {
	// Order counts the changes that the operator has ordered. The shard with the highest is right.
	Order uint64 `cbor:"1,keyasint,omitempty"`
	// Filter is the place of Collections among the shard's Filters.
	Filter uint8 `cbor:"2,keyasint,omitempty"`
	// Scanning is set until every copy has been refiltered. Meanwhile the Scanned
	// repos up to the DID After have been, and Problem says what keeps it.
	Scanning bool   `cbor:"3,keyasint,omitempty"`
	Scanned  uint32 `cbor:"4,keyasint,omitempty"`
	After    string `cbor:"7,keyasint,omitempty"`
	Problem  string `cbor:"5,keyasint,omitempty"`
	// Lacking counts the active repos that have yet to be fetched again.
	Lacking int64 `cbor:"6,keyasint,omitempty"`
}

// Filters returns each value that the header's Collections has had, once.
func (v View) Filters(h *Header) (filters []collections.Filter, err error) {
	found, err := v.Get(v.Shard.Key(kv.TagFilters), func(value []byte) error { return cbor.Unmarshal(value, &filters) })
	if !found {
		filters = []collections.Filter{h.Collections}
	}
	return filters, err
}

// PutFilters writes that list.
func (w *Writes) PutFilters(filters []collections.Filter) {
	w.setCBOR(w.Shard.Key(kv.TagFilters), filters)
}
