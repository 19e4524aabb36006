package store

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// Doubt says that Tap's app may yet apply old events of a repo. It holds nothing of a record but its path. It exists from version.Eighth.
type Doubt struct {
	DID  string `cbor:"1,keyasint"`
	Said []Said `cbor:"2,keyasint"`
	// Wait is how long it was to wait when it was stored.
	Wait time.Duration `cbor:"3,keyasint,omitempty"`
	// Hidden is set if the account was hidden as it got a mend, which then has no record's content. A copy waits for it to be shown.
	Hidden bool `cbor:"4,keyasint,omitempty"`
}

// Said is what one event told the app.
type Said struct {
	// Path is a record's. An identity event has a Status instead.
	Path   string `cbor:"1,keyasint,omitempty"`
	Status string `cbor:"2,keyasint,omitempty"`
	// Sum is a hash of the record's CID, or of the verified handle. It is 0 for none.
	Sum uint64 `cbor:"3,keyasint,omitempty"`
	// Undone is set if the app may be wrong even though this is still true.
	Undone bool `cbor:"4,keyasint,omitempty"`
}

// DoubtKey orders a consumer's doubts. One waits until the position At. Then it gets a Mend in the log, and At is that entry's.
type DoubtKey struct {
	Mend       bool
	At, Serial uint64
}

// doubts follows a consumer's handle checks, and so goes wherever those go.
func (s Shard) doubts(consumer uint32, mends bool) kv.Key {
	if mends {
		return s.Key(kv.TagMark).U32(consumer).U32(branched + 3)
	}
	return s.Key(kv.TagMark).U32(consumer).U32(branched + 2)
}

func (s Shard) doubt(consumer uint32, k DoubtKey) kv.Key {
	return s.doubts(consumer, k.Mend).U64(k.At).U64(k.Serial)
}

// PutDoubt writes one.
func (w *Writes) PutDoubt(consumer uint32, k DoubtKey, d Doubt) {
	w.setCBOR(w.Shard.doubt(consumer, k), d)
}

// DeleteDoubt removes one.
func (w *Writes) DeleteDoubt(consumer uint32, k DoubtKey) { w.Delete(w.Shard.doubt(consumer, k)) }

// Doubt returns one, or the zero Doubt.
func (v View) Doubt(consumer uint32, k DoubtKey) (d Doubt, err error) {
	_, err = v.Get(v.Shard.doubt(consumer, k), func(value []byte) error { return cbor.Unmarshal(value, &d) })
	return d, err
}

// Doubts calls fn in order for those that wait, or those with a mend, until it returns false. With a DID, it calls it only for that repo's.
func (v View) Doubts(consumer uint32, mends bool, did string, fn func(DoubtKey, Doubt) bool) error {
	return v.ScanValues(v.Shard.doubts(consumer, mends), nil, func(rest, value []byte) error {
		var d Doubt
		if !bytes.Contains(value, []byte(did)) {
			return nil
		} else if err := cbor.Unmarshal(value, &d); err != nil || did != "" && d.DID != did {
			return err
		} else if !fn(DoubtKey{mends, binary.BigEndian.Uint64(rest), binary.BigEndian.Uint64(rest[8:])}, d) {
			return errStop
		}
		return nil
	})
}
