package store

import (
	"bytes"
	"encoding/binary"

	"github.com/fxamacker/cbor/v2"

	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/version"
)

// HandleCheck says that Tap's consumer is owed the verdict on an account's handle, though its ack has passed the change that named it.
// It has no handle, so an erasure need not find it. It exists from version.Seventh.
type HandleCheck struct {
	// Slot is that of the event with the handle, and At the change's position.
	Slot uint64 `cbor:"1,keyasint"`
	At   uint64 `cbor:"2,keyasint,omitempty"`
	// DID is empty in one that is to be deleted.
	DID string `cbor:"3,keyasint,omitempty"`
	// Sum is a few bits of the handle's checksum.
	Sum uint16 `cbor:"4,keyasint,omitempty"`
	// These say which verdicts call for an event.
	Verified   bool `cbor:"5,keyasint,omitempty"`
	Unverified bool `cbor:"6,keyasint,omitempty"`
	// RestOfSum, from version.Eighth, has the checksum's other bits.
	RestOfSum uint16 `cbor:"7,keyasint,omitempty"`
}

// handleChecks follows a consumer's marks, and so goes wherever those go.
func (s Shard) handleChecks(consumer uint32) kv.Key {
	return s.Key(kv.TagMark).U32(consumer).U32(branched + 1)
}

// PutHandleCheck writes or deletes one.
func (w *Writes) PutHandleCheck(consumer uint32, c HandleCheck) {
	if k := w.Shard.handleChecks(consumer).U64(c.Slot); c.DID == "" {
		w.Delete(k)
	} else {
		w.setCBOR(k, c)
	}
}

// HandleChecks returns up to n of them, from a slot on.
func (v View) HandleChecks(consumer uint32, from uint64, n int) (checks []HandleCheck, err error) {
	err = v.ScanValues(v.Shard.handleChecks(consumer), binary.BigEndian.AppendUint64(nil, from), func(_, value []byte) error {
		if len(checks) == n {
			return errStop
		}
		checks = append(checks, HandleCheck{})
		return cbor.Unmarshal(value, &checks[len(checks)-1])
	})
	return checks, err
}

func (s Shard) versionOfChecksIn(batch []byte) (needed int) {
	marks := s.Key(kv.TagMark)
	must(kv.EachRow(batch, func(r kv.Row) {
		if rest, ok := bytes.CutPrefix(r.Key, marks); ok && len(rest) >= 8 {
			if kind := binary.BigEndian.Uint32(rest[4:]); kind == branched+1 {
				needed = max(needed, version.Seventh)
			} else if kind > branched+1 { // a doubt
				needed = version.Eighth
			}
		}
	}))
	return needed
}
