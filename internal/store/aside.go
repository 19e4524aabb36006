package store

import (
	"bytes"
	"encoding/binary"

	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// An erased account's entries are set aside while some consumers still need them. They are then
// outside the change log, so only a reader that asks for them meets them, and no backup has them.
const (
	asideEntry   = 'e' // position -> entry
	asideOfRepo  = 'r' // DID, 0, position -> the ID of the entry's run, or 0
	asidePurge   = 'p' // DID, 0, position of an entry that is a purge
	asideHurried = 'h' // DID: its erasure waits for no consumer
)

func (s Shard) aside(kind byte) kv.Key { return s.Key(kv.TagAside).Tag(kind) }

func (s Shard) asideOf(kind byte, did string) kv.Key { return s.aside(kind).Str(did).Tag(0).Clip() }

// SetAside keeps a copy of an entry, and takes its run, if it has one, from the log's.
func (w *Writes) SetAside(did string, position uint64, entry []byte, run uint64, purge bool) {
	w.Set(w.Shard.aside(asideEntry).U64(position), entry)
	w.Set(w.Shard.asideOf(asideOfRepo, did).U64(position), kv.Key(nil).U64(run))
	if run != 0 {
		w.Delete(w.Shard.Key(kv.TagChangeRun).U64(position))
	}
	if purge {
		w.Set(w.Shard.asideOf(asidePurge, did).U64(position), nil)
	}
}

// AsideEntry returns the entry that was set aside from a position, or nil.
func (v View) AsideEntry(position uint64) ([]byte, error) {
	return v.copyOf(v.Shard.aside(asideEntry).U64(position))
}

// NextAside returns the first such entry after a position, or nil.
func (v View) NextAside(after uint64) (position uint64, entry []byte, err error) {
	rest, entry, err := v.First(v.Shard.aside(asideEntry), kv.Key(nil).U64(after+1))
	if rest == nil {
		return 0, nil, err
	}
	return binary.BigEndian.Uint64(rest), entry, err
}

// AsidePurges returns the positions of an account's purges that are set aside.
func (v View) AsidePurges(did string) (positions []uint64, err error) {
	err = v.ScanValues(v.Shard.asideOf(asidePurge, did), nil, func(rest, _ []byte) error {
		positions = append(positions, binary.BigEndian.Uint64(rest))
		return nil
	})
	return positions, err
}

// DropAside deletes some of what is set aside of an account, its purges first, and reports whether that was all.
func (w *Writes) DropAside(v View, did string) (all bool, err error) {
	if err := w.deletePrefix(v, w.Shard.asideOf(asidePurge, did)); err != nil {
		return false, err
	}
	all, prefix := true, w.Shard.asideOf(asideOfRepo, did)
	err = v.ScanValues(prefix, nil, func(rest, value []byte) error {
		if all = w.Rows() < trimRows; !all {
			return errStop
		}
		position, run := binary.BigEndian.Uint64(rest), binary.BigEndian.Uint64(value)
		w.Delete(prefix.U64(position))
		w.Delete(w.Shard.aside(asideEntry).U64(position))
		if run == 0 {
			return nil
		}
		return w.deletePrefix(v, w.Shard.Key(kv.TagRun).U64(run))
	})
	return all, err
}

// WithoutAsideRuns wraps add, so that it is given no row of the runs that are set aside.
func (v View) WithoutAsideRuns(add func(k, value []byte)) (func(k, value []byte), error) {
	runs, prefix := map[string]bool{}, v.Shard.Key(kv.TagRun)
	err := v.ScanValues(v.Shard.aside(asideOfRepo), nil, func(_, run []byte) error {
		runs[string(run)] = true
		return nil
	})
	return func(k, value []byte) {
		if rest, isRun := bytes.CutPrefix(k, prefix); !isRun || !runs[string(rest[:8])] {
			add(k, value)
		}
	}, err
}

// SetHurried says whether an account's erasure is to wait for no consumer.
func (w *Writes) SetHurried(did string, hurried bool) {
	k := w.Shard.aside(asideHurried).Str(did)
	w.move(!hurried, k, hurried, k)
}

// IsHurried reports that.
func (v View) IsHurried(did string) (bool, error) {
	return v.Get(v.Shard.aside(asideHurried).Str(did), func([]byte) error { return nil })
}

// Hurried returns the first n such accounts.
func (v View) Hurried(n int) (dids []string, err error) {
	err = v.ScanValues(v.Shard.aside(asideHurried), nil, func(did, _ []byte) error {
		dids = append(dids, string(did))
		return StopUnless(len(dids) < n)
	})
	return dids, err
}
