package store

import "github.com/fxamacker/cbor/v2"

// Review is a shard's pass over its repos, to ask relays whether they have taken any down.
type Review struct {
	Gaps    uint64 `cbor:"1,keyasint,omitempty"` // one more than the relays had had when the latest began
	Owed    bool   `cbor:"2,keyasint,omitempty"` // another is to follow
	Running bool   `cbor:"3,keyasint,omitempty"`
	After   string `cbor:"4,keyasint,omitempty"` // a DID
}

// It lies beside the header, which is written far more often.
func (s Shard) reviewKey() key { return s.key(tagHeader).tag('r') }

// Review returns the zero Review if none is stored.
func (v View) Review() (r Review, err error) {
	_, err = v.get(v.Shard.reviewKey(), func(value []byte) error { return cbor.Unmarshal(value, &r) })
	return r, err
}

// PutReview writes it.
func (w *Writes) PutReview(r Review) { w.setCBOR(w.Shard.reviewKey(), r) }
