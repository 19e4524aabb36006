package store

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"
	"github.com/fxamacker/cbor/v2"

	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// Consumer is a named reader of the change log, as one shard knows it.
type Consumer struct {
	ID   uint32 `cbor:"1,keyasint"`
	Name string `cbor:"2,keyasint"`
	Spec []byte `cbor:"3,keyasint,omitempty"`
	// Began is the log's position when it was added.
	Began uint64 `cbor:"4,keyasint"`
	// It was never given a repo that has been hidden since HiddenBy or before.
	HiddenBy uint64 `cbor:"5,keyasint,omitempty"`
	// Dropped is the time of the order to drop it, in Unix microseconds, until all shards have had that.
	Dropped uint64 `cbor:"6,keyasint,omitempty"`

	// Loss is the worst since it was last resumed, started again, or acked with a cursor.
	Loss Loss `cbor:"40,keyasint,omitempty"`
	Format3Consumer
	// Refused is set if its last connection was stopped because of a trusted disk.
	Refused bool `cbor:"33,keyasint,omitempty"`
	// Excused is the last [ChangeLog.Unsure] past which an operator has let it go on.
	Excused uint64 `cbor:"36,keyasint,omitempty"`
	// Resumed is the position at which an operator last let it go on after a restore, or 0. It may then hold any repo.
	Resumed uint64 `cbor:"35,keyasint,omitempty"`
	// EveryLoad gives a turn after that resume to each load number of an account that has no copy. A resume before version 6 lacks it.
	EveryLoad bool `cbor:"45,keyasint,omitempty"`

	// NeedsDeletes is the position since which none of its connections could do without a purge's ops, or 0.
	NeedsDeletes uint64 `cbor:"37,keyasint,omitempty"`
	// Granted is the highest load number that it has been granted.
	Granted uint32 `cbor:"38,keyasint,omitempty"`
	// Repos has a hash of each DID that it wants of this shard, unless it wants all.
	Repos []uint32 `cbor:"39,keyasint,omitempty"`

	Own *OwnLog `cbor:"12,keyasint,omitempty"`
	// Numbered is set if its reader gives out the items' slots as IDs.
	Numbered bool `cbor:"13,keyasint,omitempty"`
	// SlotShift is added to those slots.
	SlotShift uint64 `cbor:"30,keyasint,omitempty"`
	// Permitted is above the shifted slots that its readers have asked for, unless slots keep to the date.
	Permitted uint64 `cbor:"34,keyasint,omitempty"`
	// Marked is set once it has a [Mark].
	Marked bool `cbor:"15,keyasint,omitempty"`
	// HeldUntil is the time, in Unix microseconds, until which the log is kept for it whatever its limits.
	HeldUntil uint64 `cbor:"18,keyasint,omitempty"`
	// Holder is the last connection that took the consumer over.
	Holder Connection `cbor:"14,keyasint,omitzero"`
	// Replaying is the last connection to go on from its ack, as a position.
	Replaying uint64 `cbor:"19,keyasint,omitempty"`
	// Asked is when a connection last asked to go on from its ack, and Answer the ack that it got.
	Asked  uint64 `cbor:"16,keyasint,omitempty"`
	Answer []byte `cbor:"17,keyasint,omitempty"`
}

// Loss says whether a consumer's ack has gone back with the log.
type Loss uint8

// The losses.
const (
	NoLoss       Loss = iota
	PossibleLoss      // a disk was trusted
	CertainLoss       // the shard was restored or recovered
)

// Connection is one opening of a consumer in a shard.
type Connection struct {
	_ struct{} `cbor:",toarray"`
	// Opened is a position of the log, which no other connection has.
	Opened uint64
	// FromAck is set if it brought no cursor.
	FromAck bool
}

// Consumers returns the shard's consumers in order of ID.
func (v View) Consumers() (all []Consumer, err error) {
	err = v.ScanValues(v.Shard.Key(kv.TagConsumer), nil, func(_, value []byte) error {
		all = append(all, Consumer{})
		return cbor.Unmarshal(value, &all[len(all)-1])
	})
	return all, err
}

// Consumer returns one of them, or the zero Consumer.
func (v View) Consumer(id uint32) (c Consumer, err error) {
	_, err = v.Get(v.Shard.Key(kv.TagConsumer).U32(id), func(value []byte) error { return cbor.Unmarshal(value, &c) })
	return c, err
}

// PutConsumer adds or updates a consumer.
func (w *Writes) PutConsumer(c Consumer) { w.setCBOR(w.Shard.Key(kv.TagConsumer).U32(c.ID), c) }

// DeleteConsumer removes a consumer with its ack and marks. Trim its own log first.
func (w *Writes) DeleteConsumer(id uint32) {
	w.Delete(w.Shard.Key(kv.TagConsumer).U32(id))
	w.Delete(w.Shard.Key(kv.TagAck).U32(id))
	marks := w.Shard.Key(kv.TagMark).U32(id)
	w.DeleteRange(marks, marks.End())
}

// PutAdmitted notes that a cluster which may have lost writes may take a name for a new consumer's. The mark 0 takes that back.
func (w *Writes) PutAdmitted(name string, mark uint32) {
	if k := append(w.Shard.Key(kv.TagAdmitted), name...); mark == 0 {
		w.Delete(k)
	} else {
		w.Set(k, kv.Key(nil).U32(mark))
	}
}

// Admitted returns that mark, or 0.
func (v View) Admitted(name string) (mark uint32, err error) {
	_, err = v.Get(append(v.Shard.Key(kv.TagAdmitted), name...), func(value []byte) error { mark = binary.BigEndian.Uint32(value); return nil })
	return mark, err
}

// ForgetApp removes an app's row, and leaves its log.
func (w *Writes) ForgetApp(id uint32) { w.Delete(w.Shard.Key(kv.TagAppInfo).U32(id)) }

// PutAck writes a consumer's last acknowledgement.
func (w *Writes) PutAck(consumer uint32, ack []byte) {
	w.Set(w.Shard.Key(kv.TagAck).U32(consumer), ack)
}

// Ack returns it.
func (v View) Ack(consumer uint32) ([]byte, error) {
	return v.copyOf(v.Shard.Key(kv.TagAck).U32(consumer))
}

// Acks visits every consumer's. An ack is valid during the call.
func (v View) Acks(fn func(consumer uint32, ack []byte) error) error {
	return v.ScanValues(v.Shard.Key(kv.TagAck), nil, func(rest, value []byte) error { return fn(binary.BigEndian.Uint32(rest), value) })
}

// Mark says that at a position of the log a loaded repo was withheld from a consumer, or given to it after all.
type Mark struct {
	_        struct{} `cbor:",toarray"`
	Load     uint32
	At       uint64
	Withheld bool
	// MaybeSent is set with Withheld if an earlier connection may have sent the repo there.
	MaybeSent bool
	// Branch is that of the positions which it is about. Format 2 had only 0.
	Branch uint32
}

// branched is above every load number.
const branched = 1 << 31

// marksOf is the prefix of a load's marks.
func (s Shard) marksOf(consumer, branch, load uint32) kv.Key {
	if branch == 0 {
		return s.Key(kv.TagMark).U32(consumer).U32(load)
	}
	return s.Key(kv.TagMark).U32(consumer).U32(branched).U32(branch).U32(load)
}

// PutMark writes one.
func (w *Writes) PutMark(consumer uint32, m Mark) {
	var value []byte
	if m.Withheld {
		value = append(value, 1)
	}
	if m.MaybeSent {
		value = append(value, 1)
	}
	w.Set(w.Shard.marksOf(consumer, m.Branch, m.Load).U64(m.At), value)
}

// LastMark returns a load's last mark at or before a position, or the zero Mark.
func (v View) LastMark(consumer, branch, load uint32, position uint64) (m Mark, err error) {
	prefix := v.Shard.marksOf(consumer, branch, load).Clip()
	err = v.last(prefix, prefix.U64(position+1), func(it *pebble.Iterator) error {
		value, err := it.ValueAndErr()
		m = Mark{Load: load, At: binary.BigEndian.Uint64(it.Key()[len(prefix):]), Withheld: len(value) > 0, MaybeSent: len(value) > 1, Branch: branch}
		return err
	})
	return m, err
}
