package feed

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/collections"
)

// maxDIDs bounds a consumer's filter, which must fit a URL.
const maxDIDs = 1000

// Spec is what a consumer asked for. It is fixed for the consumer's life.
type Spec = changelog.Filter

// NewSpec checks a request. An empty detail means full.
func NewSpec(detail string, patterns, dids []string) (Spec, error) {
	s := Spec{Detail: changelog.Detail(detail)}
	switch s.Detail {
	case "":
		s.Detail = changelog.Full
	case changelog.Full, changelog.New, changelog.Ops, changelog.Heads:
	default:
		return Spec{}, fmt.Errorf("detail must be full, new, ops or heads, not %q", detail)
	}
	for _, did := range dids {
		if did = strings.TrimSpace(did); atp.ValidDID(did) {
			s.DIDs = append(s.DIDs, did)
		} else if did != "" {
			return Spec{}, fmt.Errorf("%q is not a DID", did)
		}
	}
	slices.Sort(s.DIDs)
	if s.DIDs = slices.Compact(s.DIDs); len(s.DIDs) > maxDIDs {
		return Spec{}, fmt.Errorf("a consumer can name up to %d DIDs, not %d", maxDIDs, len(s.DIDs))
	}
	var err error
	s.Collections, err = collections.Parse(patterns)
	return s, err
}

// StoredSpec is what every shard keeps of a [Spec]. Each connection brings the DIDs, so a digest of them will do.
type StoredSpec struct {
	Detail      changelog.Detail   `json:"detail"`
	Collections collections.Filter `json:"collections,omitempty"`
	DIDs        int                `json:"dids,omitempty"`
	DIDsDigest  string             `json:"dids_digest,omitempty"`
	ActiveOnly  bool               `json:"active_only,omitempty"`
}

// encodeSpec returns the stored form. Equal specs give equal bytes.
func encodeSpec(s Spec) []byte {
	stored := StoredSpec{Detail: s.Detail, Collections: s.Collections, DIDs: len(s.DIDs), ActiveOnly: s.ActiveOnly}
	if stored.DIDs > 0 {
		stored.DIDsDigest = fmt.Sprintf("%.16x", sha256.Sum256([]byte(strings.Join(s.DIDs, ","))))
	}
	b, _ := json.Marshal(stored) // Strings always marshal.
	return b
}

// DecodeSpec reads the stored form.
func DecodeSpec(b []byte) (s StoredSpec, err error) {
	if err := json.Unmarshal(b, &s); err != nil {
		return StoredSpec{}, fmt.Errorf("consumer spec: %w", err)
	}
	return s, nil
}

// Part is one worker's share of a consumer: every Of-th shard, from the Nth on.
// N counts from 1. The zero Part is the whole.
type Part struct{ N, Of int }

// ParsePart reads "2/8". An empty text is the whole.
func ParsePart(text string) (Part, error) {
	if text == "" {
		return Part{}, nil
	}
	first, second, _ := strings.Cut(text, "/")
	n, _ := strconv.Atoi(first)
	of, _ := strconv.Atoi(second)
	if n < 1 || n > of {
		return Part{}, fmt.Errorf("part must be like 2/8, the second of eight, not %q", text)
	}
	return Part{n, of}, nil
}

// Has reports whether a shard is in the part.
func (p Part) Has(shard int) bool { return p.Of == 0 || shard%p.Of == p.N-1 }
