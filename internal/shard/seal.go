package shard

import (
	"time"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/layers"
)

const (
	// sealedFor is how long a deleted account's private keys are kept. Merges take up to [layers.RewriteAfter] more.
	sealedFor = 7 * 24 * time.Hour
	// endedAtOnce bounds the seals that one round ends.
	endedAtOnce = 1000
)

// endSeals drops the private keys of the deleted accounts that have not returned in time.
func (l *Leader) endSeals() error {
	var due []store.Seal
	var dids []string
	now := l.clock.now()
	err := l.view.Seals(func(s store.Seal) bool {
		if s.Until <= now {
			due, dids = append(due, s), append(dids, s.DID)
		}
		return s.Until <= now && len(due) < endedAtOnce
	})
	if len(due) == 0 || err != nil {
		return err
	}
	return l.each(l.ctx, dids, func(i int, r *repo) {
		if !r.Frozen { // A load may be copying them.
			layers.EndSeal(r.writes(), due[i])
			l.fail(r.settle())
		}
	})
}
