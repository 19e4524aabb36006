package store

import (
	"encoding/binary"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// Exclusion is a list of what the operator has ruled out. Those of accounts are derived from
// the states. Every shard has those of hosts whole.
type Exclusion byte

// The lists. Those from Erasing on are work that the leader has in hand.
const (
	Erased Exclusion = iota + 1
	Untracked
	Hidden
	HiddenHost
	Erasing
	UnsettledHost
)

// Excluded is an entry of a list: a DID or a host.
type Excluded struct {
	In   Exclusion
	Name string
}

func (s Shard) ExcludedKey(e Excluded) kv.Key {
	return s.Key(kv.TagExclusion).Tag(byte(e.In)).Str(e.Name)
}

// SetExcluded adds or removes an entry.
func (w *Writes) SetExcluded(e Excluded, present bool) {
	k := w.Shard.ExcludedKey(e)
	w.move(!present, k, present, k)
}

func (w *Writes) moveExclusions(did string, old, now *actor.State) {
	lists := func(s *actor.State) [Erasing + 1]bool {
		return [...]bool{Erased: s.Status == actor.Erased, Untracked: s.Status == actor.Untracked, Hidden: s.Hidden, Erasing: s.Erasing()}
	}
	was := lists(old)
	for list, is := range lists(now) {
		if is != was[list] {
			w.SetExcluded(Excluded{Exclusion(list), did}, is)
		}
	}
}

// Exclusions returns up to n entries after one, in order, from the lists up to last.
func (v View) Exclusions(from Excluded, last Exclusion, n int) (entries []Excluded, err error) {
	err = v.ScanKeys(v.Shard.Key(kv.TagExclusion), kv.After([]byte(kv.Key{byte(from.In)}.Str(from.Name))), func(rest []byte, _ *pebble.Iterator) error {
		if Exclusion(rest[0]) > last {
			return errStop
		}
		entries = append(entries, Excluded{Exclusion(rest[0]), string(rest[1:])})
		return StopUnless(len(entries) < n)
	})
	return entries, err
}

// IsExcluded reports whether a list has an entry.
func (v View) IsExcluded(e Excluded) (bool, error) {
	return v.Get(v.Shard.ExcludedKey(e), func([]byte) error { return nil })
}

// ErasuresDropped returns how many of the shard's erasures have no app rows in this replica's layers.
// Each replica writes that for itself, and a snapshot carries it along with the layers.
func (v View) ErasuresDropped() (n uint32, err error) {
	_, err = v.Get(v.Shard.Key(kv.TagDropped), func(value []byte) error {
		n = binary.BigEndian.Uint32(value)
		return nil
	})
	return n, err
}

// SetErasuresDropped writes that number.
func SetErasuresDropped(db *pebble.DB, s Shard, n uint32) error {
	return db.Set(s.Key(kv.TagDropped), kv.Key(nil).U32(n), pebble.NoSync)
}

// HiddenHostNames never returns nil.
func (v View) HiddenHostNames() ([]string, error) {
	entries, err := v.Exclusions(Excluded{In: HiddenHost}, HiddenHost, math.MaxInt)
	names := []string{}
	for _, e := range entries {
		names = append(names, e.Name)
	}
	return names, err
}
