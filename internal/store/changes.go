package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// These are the rows of the shard's change log. Package changelog gives them their meaning.

// ChangeLog is the part of the header that describes the change log.
type ChangeLog struct {
	// Format is the one that its consumers' rows are in, or 0 before format 4.
	Format uint8 `cbor:"37,keyasint,omitempty"`
	// Head is the last position given out. Entries up to Start have been trimmed.
	Head  uint64 `cbor:"1,keyasint,omitempty"`
	Start uint64 `cbor:"2,keyasint,omitempty"`
	// Bytes counts all that was ever logged, and Trimmed the part before Start.
	Bytes   uint64 `cbor:"3,keyasint,omitempty"`
	Trimmed uint64 `cbor:"4,keyasint,omitempty"`
	// Loads is the last load number. Those up to Format1Loads are the IDs that repos had in format 1.
	Loads        uint32 `cbor:"5,keyasint,omitempty"`
	Format1Loads uint32 `cbor:"6,keyasint,omitempty"`
	LastConsumer uint32 `cbor:"7,keyasint,omitempty"`
	// Began is the first position.
	Began uint64 `cbor:"8,keyasint,omitempty"`

	// Timeline names the stretch of the log that is being written.
	Timeline uint32 `cbor:"9,keyasint,omitempty"`
	// Era names the shard's last restore or recovery, and LostAt is the first position after that.
	Era    uint64 `cbor:"10,keyasint,omitempty"`
	LostAt uint64 `cbor:"20,keyasint,omitempty"`
	// Trusted is the last time, as a position, at which an operator trusted a disk that may have lacked writes.
	// TrustNoted is the position at which the shard heard of that. It may have written since the loss by then.
	Trusted    uint64 `cbor:"26,keyasint,omitempty"`
	TrustNoted uint64 `cbor:"55,keyasint,omitempty"`
	Format3Log

	// Named is the position at which a DID was last loaded or seen inactive for the first time, or a smaller number
	// if none has been in this format. NamedAtLoss is what it was at LostAt.
	Named       uint64 `cbor:"22,keyasint,omitempty"`
	NamedAtLoss uint64 `cbor:"23,keyasint,omitempty"`
	// Lineage is the earliest cluster that the log knows itself to come from. Restores keep it.
	Lineage uint32 `cbor:"25,keyasint,omitempty"`
	// Unsure is the position of the last resync of a damaged copy, which may lack deletes.
	Unsure uint64 `cbor:"36,keyasint,omitempty"`
	// SetAside is the last position at which entries were set aside.
	SetAside uint64 `cbor:"38,keyasint,omitempty"`
	// Hidden is the position of the last hiding of a loaded repo that came before its entry.
	Hidden uint64 `cbor:"56,keyasint,omitempty"`
	// AllNumbered is set once every account that a consumer may hold has a load number.
	AllNumbered bool `cbor:"24,keyasint,omitempty"`
}

// PutChange writes the log's entry at a position.
func (w *Writes) PutChange(position uint64, entry []byte) {
	w.Set(w.Shard.Key(kv.TagChange).U64(position), entry)
}

// Change returns the entry at a position, or nil.
func (v View) Change(position uint64) ([]byte, error) {
	return v.copyOf(v.Shard.Key(kv.TagChange).U64(position))
}

// Changes visits the entries after a position while fn returns true. An entry is valid during the call.
func (v View) Changes(after uint64, fn func(position uint64, entry []byte) (bool, error)) error {
	return v.ScanValues(v.Shard.Key(kv.TagChange), kv.Key(nil).U64(after+1), func(rest, value []byte) error {
		more, err := fn(binary.BigEndian.Uint64(rest), value)
		return cmp.Or(err, StopUnless(more))
	})
}

// DeleteChange removes one entry. Its run, if it has one, must be deleted too.
func (w *Writes) DeleteChange(position uint64) { w.Delete(w.Shard.Key(kv.TagChange).U64(position)) }

// PutChangeOps writes a part of a large change's ops, ahead of its entry.
func (w *Writes) PutChangeOps(run uint64, lastPath, ops []byte) {
	w.Set(append(w.Shard.Key(kv.TagRun).U64(run), lastPath...), ops)
}

// ChangeOps returns the first part of a run that has a path from this one on, and its last path.
func (v View) ChangeOps(run uint64, from []byte) (lastPath, ops []byte, err error) {
	return v.First(v.Shard.Key(kv.TagRun).U64(run), from)
}

// PutChangeRun notes that the entry at a position has a run, so that trimming finds it.
func (w *Writes) PutChangeRun(position, run uint64) {
	w.Set(w.Shard.Key(kv.TagChangeRun).U64(position), kv.Key(nil).U64(run))
}

// DeleteChangeRun removes the run of the entry at a position.
func (w *Writes) DeleteChangeRun(v View, position, run uint64) error {
	w.Delete(w.Shard.Key(kv.TagChangeRun).U64(position))
	return w.deletePrefix(v, w.Shard.Key(kv.TagRun).U64(run))
}

// trimRows bounds the deletions of one trim.
const trimRows = 10_000

// TrimChanges removes the entries after start and up to a position, or fewer if
// they have very many runs. It returns the last position that it removed.
func (w *Writes) TrimChanges(v View, start, upTo uint64) (uint64, error) {
	err := v.ScanValues(v.Shard.Key(kv.TagChangeRun), kv.Key(nil).U64(start+1), func(rest, run []byte) error {
		position := binary.BigEndian.Uint64(rest)
		if position > upTo {
			return errStop
		} else if w.Rows() >= trimRows {
			upTo = position - 1
			return errStop
		}
		return w.DeleteChangeRun(v, position, binary.BigEndian.Uint64(run))
	})
	prefix := w.Shard.Key(kv.TagChange).Clip()
	w.DeleteRange(prefix.U64(start), prefix.U64(upTo+1))
	return upTo, err
}

// Erasure is a purge whose repo still has entries in the log. Next is the newest of them.
type Erasure struct {
	Purge, Next uint64
	// SetAside, which is not stored, has the entries kept outside the log.
	SetAside bool
}

// HasErasure reports whether there is one of the purge at a position.
func (v View) HasErasure(purge uint64) (bool, error) {
	return v.Get(v.Shard.Key(kv.TagErasure).U64(purge), func([]byte) error { return nil })
}

// PutErasure writes one, or deletes it if it has no Next.
func (w *Writes) PutErasure(e Erasure) {
	if k := w.Shard.Key(kv.TagErasure).U64(e.Purge); e.Next == 0 {
		w.Delete(k)
	} else {
		w.Set(k, kv.Key(nil).U64(e.Next))
	}
}

// Erasures returns the first n whose purges are at or before a position.
func (v View) Erasures(upTo uint64, n int) (all []Erasure, err error) {
	err = v.ScanValues(v.Shard.Key(kv.TagErasure), nil, func(rest, next []byte) error {
		e := Erasure{Purge: binary.BigEndian.Uint64(rest), Next: binary.BigEndian.Uint64(next)}
		if e.Purge <= upTo {
			all = append(all, e)
		}
		return StopUnless(e.Purge <= upTo && len(all) < n)
	})
	return all, err
}

// Load is a repo's place in the order in which the shard loaded its repos.
type Load struct {
	Number uint32
	DID    string
	// Returned is set if the repo has had an earlier load. Format 2 did not record that.
	Returned bool
}

// returnedMark follows the DID in such a load's row.
const returnedMark = "+"

// PutLoad writes one.
func (w *Writes) PutLoad(l Load) {
	value := []byte(l.DID)
	if l.Returned {
		value = append(value, returnedMark...)
	}
	w.Set(w.Shard.Key(kv.TagLoad).U32(l.Number), value)
}

// Loads returns the first n loads after a number, as far as upTo.
func (v View) Loads(log ChangeLog, after, upTo uint32, n int) (loads []Load, err error) {
	read := func(tag byte, upTo uint32, skip int) error {
		left := n
		return v.ScanValues(v.Shard.Key(tag), kv.Key(nil).U32(after+1), func(rest, value []byte) error {
			number := binary.BigEndian.Uint32(rest)
			if number <= upTo {
				did, returned := strings.CutSuffix(string(value[skip:]), returnedMark)
				loads = append(loads, Load{number, did, returned})
			}
			left--
			return StopUnless(number < upTo && left > 0)
		})
	}
	if err = read(kv.TagLoad, upTo, 0); err != nil || after >= log.Format1Loads {
		return loads, err
	}
	// A repo of format 1 is found by its ID until it is purged.
	err = read(kv.TagOwner, min(upTo, log.Format1Loads), 1)
	slices.SortFunc(loads, func(a, b Load) int { return cmp.Compare(a.Number, b.Number) })
	loads = slices.Compact(loads)
	return loads[:min(n, len(loads))], err
}

// ChangeBefore returns the last entry at or before a position, or none.
func (v View) ChangeBefore(position uint64) (at uint64, entry []byte, err error) {
	prefix := v.Shard.Key(kv.TagChange).Clip()
	err = v.last(prefix, prefix.U64(position+1), func(it *pebble.Iterator) error {
		value, err := it.ValueAndErr()
		at, entry = binary.BigEndian.Uint64(it.Key()[len(prefix):]), bytes.Clone(value)
		return err
	})
	return at, entry, err
}

// last calls fn at the last key from lo up to but not including hi, if there is one.
func (v View) last(lo, hi []byte, fn func(*pebble.Iterator) error) error {
	rd := reading{view: v}
	if it := rd.open(lo, hi); it != nil && it.Last() {
		rd.err = fn(it)
	}
	return rd.close()
}
