package shard

import (
	"time"

	"github.com/larkfeed/atmirror/internal/labels"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/version"
)

// LabelPlace returns the shard's place in a labeler's stream.
func (l *Leader) LabelPlace(labeler string) (labels.Place, error) {
	return labels.PlaceOf(l.view, labeler)
}

// TakeLabels commits a batch, if it follows the shard's place.
func (l *Leader) TakeLabels(b labels.Batch) (follows bool, err error) {
	if (b.Place.ListedAt != 0 || b.Unverified != nil) && l.log.Version() < version.Seventh { // This node has yet to hear of the raise.
		return false, nil
	}
	for _, part := range b.Parts() {
		err = l.writeLabels(func(w *store.Writes) (err error) {
			follows, err = labels.Apply(l.view, w, part, time.Now())
			return err
		})
		if !follows || err != nil {
			break
		}
	}
	return follows, err
}

// eraseLabels follows the commit of the accounts' erasure, so no later batch has labels of theirs.
func (l *Leader) eraseLabels(dids []string) error {
	for len(dids) > 0 {
		err := l.writeLabels(func(w *store.Writes) error {
			for ; len(dids) > 0; dids = dids[1:] {
				if err := labels.Erase(l.view, w, dids[0]); err != nil || w.Len() >= labels.ErasedAtOnce {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// writeLabels runs one write at a time, each once the last has been applied.
func (l *Leader) writeLabels(write func(*store.Writes) error) error {
	l.writingLabels.Lock()
	defer l.writingLabels.Unlock()
	w := l.shard.NewWrites()
	if err := write(w); err != nil || w.Rows() == 0 {
		return err
	}
	return l.log.Commit(l.ctx, func(e *entry.Entry) { e.Take(w) })
}
