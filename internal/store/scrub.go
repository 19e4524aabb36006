package store

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/fxamacker/cbor/v2"

	"github.com/larkfeed/atmirror/internal/actor"
)

// Scrub is how far a node has checked its own replica of a shard. A pass goes
// through the repos in order, and then through all other rows.
//
// It is the one row that is not replicated, and lies outside every shard's keys.
type Scrub struct {
	// Whole is when the last complete pass began, and Began the latest one.
	Whole   actor.Time `cbor:"1,keyasint,omitempty"`
	Began   actor.Time `cbor:"2,keyasint,omitempty"`
	Running bool       `cbor:"6,keyasint,omitempty"`
	// After is the last DID checked. Once ReposDone is set, From is the next key.
	After     string `cbor:"3,keyasint,omitempty"`
	ReposDone bool   `cbor:"4,keyasint,omitempty"`
	From      []byte `cbor:"5,keyasint,omitempty"`
}

// VerifiedAt returns a time since which a repo's copy has been shown to give
// its root. A pass is one row, however many repos it vouches for.
func (p *Scrub) VerifiedAt(did string, s *actor.State) actor.Time {
	switch {
	case !s.Loaded() || s.Damaged:
		return s.VerifiedAt
	case p.ReposDone || did <= p.After:
		return max(s.VerifiedAt, p.Began)
	}
	return max(s.VerifiedAt, p.Whole)
}

func (s Shard) scrubKey() key { return key{0xff, 0xfe, 's'}.u32(uint32(s)) }

// Scrub returns this node's progress with the shard.
func (v View) Scrub() (p Scrub, err error) {
	_, err = v.get(v.Shard.scrubKey(), func(value []byte) error { return cbor.Unmarshal(value, &p) })
	return p, err
}

// SaveScrub stores it. A crash may lose the last steps, which are then repeated.
func (s Shard) SaveScrub(db *pebble.DB, p Scrub) error {
	value, err := cbor.Marshal(p)
	if err != nil {
		return err
	}
	return db.Set(s.scrubKey(), value, pebble.NoSync)
}
