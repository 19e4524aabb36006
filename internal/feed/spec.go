package feed

import (
	"encoding/json"
	"fmt"
	"strings"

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

// Spec is what a consumer asked for. It is fixed for the consumer's life.
type Spec struct {
	Detail Detail `json:"detail"`
	// Collections drops other ops, and commits and snapshots left with none.
	Collections collections.Filter `json:"collections,omitempty"`
}

// NewSpec checks a request. An empty detail means [Full].
func NewSpec(detail string, patterns []string) (Spec, error) {
	s := Spec{Detail: Detail(detail)}
	switch s.Detail {
	case "":
		s.Detail = Full
	case Full, New, Ops, Heads:
	default:
		return Spec{}, fmt.Errorf("detail must be full, new, ops or heads, not %q", detail)
	}
	var err error
	s.Collections, err = collections.Parse(patterns)
	return s, err
}

// Encode returns the stored form. Equal specs give equal bytes.
func (s Spec) Encode() []byte {
	b, _ := json.Marshal(s) // Strings always marshal.
	return b
}

// DecodeSpec reads what Encode wrote.
func DecodeSpec(b []byte) (Spec, error) {
	var s Spec
	if err := json.Unmarshal(b, &s); err != nil {
		return Spec{}, fmt.Errorf("consumer spec: %w", err)
	}
	return NewSpec(string(s.Detail), s.Collections)
}

// String returns the spec as the query that asks for it.
func (s Spec) String() string {
	q := "detail=" + string(s.Detail)
	if len(s.Collections) > 0 {
		q += "&collections=" + strings.Join(s.Collections, ",")
	}
	return q
}
