package store

import (
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/fxamacker/cbor/v2"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// Scrub is how far a node has checked the roots in its own replica of a shard.
//
// It, Checksums and Comparison are not replicated, and lie outside every shard's keys.
type Scrub struct {
	// Whole is when the last complete pass began, and Began the latest one.
	Whole   actor.Time    `cbor:"1,keyasint,omitempty"`
	Began   actor.Time    `cbor:"2,keyasint,omitempty"`
	Running bool          `cbor:"6,keyasint,omitempty"`
	After   string        `cbor:"3,keyasint,omitempty"` // the last DID checked
	Took    time.Duration `cbor:"7,keyasint,omitempty"` // by the last complete pass; format 1 used the keys 4 and 5
}

// Checksums is how far a node has read through its own replica of a shard.
type Checksums struct {
	Began actor.Time `cbor:"1,keyasint,omitempty"`
	From  []byte     `cbor:"2,keyasint,omitempty"` // the next key; nil between passes
	// SkipsRecords is set once this pass has met damage.
	SkipsRecords bool `cbor:"3,keyasint,omitempty"`
}

// Comparison is how far a node has compared its own replica's app rows with the others'.
type Comparison struct {
	Began actor.Time    `cbor:"1,keyasint,omitempty"`
	From  []byte        `cbor:"2,keyasint,omitempty"` // the next key; nil between passes
	Took  time.Duration `cbor:"3,keyasint,omitempty"`
}

// VerifiedAt returns a time since which a repo's copy has been shown to give
// its root. A pass is one row, however many repos it vouches for.
func (p *Scrub) VerifiedAt(did string, s *actor.State) actor.Time {
	switch {
	case !s.Loaded() || s.Damaged:
		return s.VerifiedAt
	case did <= p.After:
		return max(s.VerifiedAt, p.Began)
	}
	return max(s.VerifiedAt, p.Whole)
}

// The kinds of a node's own rows about a shard.
const (
	localScrub      = 's'
	localChecksums  = 'c'
	localComparison = 'a'
)

func (s Shard) localKey(kind byte) kv.Key { return kv.Key{0xff, 0xfe, kind}.U32(uint32(s)) }

func readLocal[T any](v View, kind byte) (p T, err error) {
	_, err = v.Get(v.Shard.localKey(kind), func(value []byte) error { return cbor.Unmarshal(value, &p) })
	return p, err
}

// saveLocal stores a pass's progress. A crash may lose the last steps, which are then repeated.
func (s Shard) saveLocal(db *pebble.DB, kind byte, p any) error {
	value, err := cbor.Marshal(p)
	if err != nil {
		return err
	}
	return db.Set(s.localKey(kind), value, pebble.NoSync)
}

// Scrub returns this node's progress with the shard's roots.
func (v View) Scrub() (Scrub, error) { return readLocal[Scrub](v, localScrub) }

// SaveScrub stores it.
func (s Shard) SaveScrub(db *pebble.DB, p Scrub) error { return s.saveLocal(db, localScrub, p) }

// Checksums returns this node's progress with the shard's checksums.
func (v View) Checksums() (Checksums, error) { return readLocal[Checksums](v, localChecksums) }

// Comparison returns this node's progress with the shard's app rows.
func (v View) Comparison() (Comparison, error) { return readLocal[Comparison](v, localComparison) }

// SaveComparison stores a node's progress with the app rows.
func (s Shard) SaveComparison(db *pebble.DB, p Comparison) error {
	return s.saveLocal(db, localComparison, p)
}

// SaveChecksums stores a node's progress with the checksums.
func (s Shard) SaveChecksums(db *pebble.DB, p Checksums) error {
	return s.saveLocal(db, localChecksums, p)
}
