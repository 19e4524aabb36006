package store

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store/internal/codec"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// Seal keeps the apps' private keys of a deleted account for a while, in case it lives after all.
// They stay under its retired ID, where no reader looks. There are seals from version.Sixth.
type Seal struct {
	Heir, Retired uint32 // the repo's ID since the purge, and before it
	DID           string
	Until         actor.Time // 0 if the keys are no longer whole, and only wait to be dropped
	Announcer     string     // see [actor.State.DeletedBy]
}

// code passes over a last field, which format 6 has in some seals.
func (s *Seal) code(c *codec.Codec) {
	codec.Numbers(c, &s.Retired)
	codec.Numbers(c, &s.Until)
	codec.Texts(c, &s.DID, &s.Announcer)
}

func (s *Seal) encode() []byte {
	c := codec.Codec{Writing: true}
	s.code(&c)
	return c.Out
}

func (s *Seal) decode(value []byte) error {
	c := codec.Codec{In: value}
	if s.code(&c); c.Failed {
		return fmt.Errorf("%w: a seal", ErrCorrupt)
	}
	return nil
}

// PutSeal stores a seal.
func (w *Writes) PutSeal(s Seal) { w.Set(w.Shard.Key(kv.TagSeal).U32(s.Heir), s.encode()) }

// DeleteSeal removes one. The keys must be purged with it.
func (w *Writes) DeleteSeal(s Seal) { w.Delete(w.Shard.Key(kv.TagSeal).U32(s.Heir)) }

// Seal returns that of a repo which is not loaded.
func (v View) Seal(heir uint32) (Seal, bool, error) {
	s := Seal{Heir: heir}
	found, err := v.Get(v.Shard.Key(kv.TagSeal).U32(heir), s.decode)
	return s, found, err
}

// Seals visits them, oldest first, while fn returns true.
func (v View) Seals(fn func(Seal) bool) error {
	return v.ScanValues(v.Shard.Key(kv.TagSeal), nil, func(heir, value []byte) error {
		s := Seal{Heir: binary.BigEndian.Uint32(heir)}
		if err := s.decode(value); err != nil || fn(s) {
			return err
		}
		return errStop
	})
}

// WithSealsEnded passes rows on for a backup, which leaves the sealed keys out, although its base may have some.
func (s Shard) WithSealsEnded(put func(k, value []byte)) func(k, value []byte) {
	seals := s.Key(kv.TagSeal)
	return func(k, value []byte) {
		if bytes.HasPrefix(k, seals) {
			if seal := new(Seal); seal.decode(value) == nil {
				value = (&Seal{Retired: seal.Retired, DID: seal.DID}).encode()
			}
		}
		put(k, value)
	}
}
