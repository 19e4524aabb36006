package store

import (
	"github.com/fxamacker/cbor/v2"

	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// Reviews is how a shard stands with its relays' takedowns. Format 2 had keys 1 to 4, for one review of all relays.
type Reviews struct {
	ByRelay map[string]Review `cbor:"5,keyasint,omitempty"`
	// Era is one more than the time by which restores had wound the cluster back, when the relays' lists were last ordered.
	Era int64 `cbor:"6,keyasint,omitempty"`
}

// Review is a shard's pass over its repos, to ask one relay whether it has taken any down.
type Review struct {
	Gaps    uint64 `cbor:"1,keyasint,omitempty"` // one more than the relay had had when the latest began
	Owed    bool   `cbor:"2,keyasint,omitempty"` // another is to follow
	Running bool   `cbor:"3,keyasint,omitempty"`
	After   string `cbor:"4,keyasint,omitempty"` // a DID
	// Unheard is set from an attempt at which the relay gave no answer, until no review is owed. It is stored from version.Seventh.
	Unheard bool `cbor:"5,keyasint,omitempty"`
}

// It lies beside the header, which is written far more often.
func (s Shard) reviewKey() kv.Key { return s.Key(kv.TagHeader).Tag('r') }

// Reviews returns the zero value if none is stored.
func (v View) Reviews() (r Reviews, err error) {
	_, err = v.Get(v.Shard.reviewKey(), func(value []byte) error { return cbor.Unmarshal(value, &r) })
	return r, err
}

// PutReviews writes it.
func (w *Writes) PutReviews(r Reviews) { w.setCBOR(w.Shard.reviewKey(), r) }
