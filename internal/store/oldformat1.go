package store

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// Format 1 published a large change's app rows as sorted Pebble batches, and then drained them into place.

// ErrUpgrading means that a shard's first leader of this format has yet to drain those.
var ErrUpgrading = errors.New("the shard's app rows are being upgraded")

// DrainOldStages moves what format 1 left of its stages into place. It passes each step to commit, which waits for it.
func (v View) DrainOldStages(commit func(*Writes) error) error {
	stages, err := v.ids(kv.TagOldPublished)
	for i := 0; i < len(stages) && err == nil; i++ {
		err = v.drainOldStage(stages[i], commit)
	}
	return err
}

func (v View) drainOldStage(id uint64, commit func(*Writes) error) error {
	prefix := v.Shard.Key(kv.TagOldStage).U64(id).Clip()
	for from, done := []byte(nil), false; !done; {
		w := v.Shard.NewWrites()
		done = true
		err := v.ScanValues(prefix, from, func(label, chunk []byte) error {
			if w.Len() >= 256<<10 {
				from, done = bytes.Clone(label), false
				return errStop
			}
			var rows pebble.Batch
			w.Delete(append(prefix, label...))
			return errors.Join(rows.SetRepr(chunk), w.batch.Apply(&rows, nil))
		})
		if err != nil {
			return err
		} else if done {
			w.Delete(v.Shard.Key(kv.TagOldPublished).U64(id))
		}
		if err := commit(w); err != nil {
			return err
		}
	}
	return nil
}

// OwnLog is the log that a consumer had to itself in format 1, where it was an app.
type OwnLog struct {
	_           struct{} `cbor:",toarray"`
	App         uint32
	Start, Head uint64
	Deleted     bool
}

// IndexTroubled adds the row, if any, that a state of format 1 lacks. Should the
// state have changed since it was read, the row stays although it no longer holds.
func (w *Writes) IndexTroubled(did string, s *actor.State) {
	w.moveTroubled(did, uncounted, tallyOf(s))
}
