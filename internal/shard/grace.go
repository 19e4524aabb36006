package shard

import (
	"cmp"
	"time"

	"github.com/larkfeed/atmirror/internal/store"
)

// countGrace keeps the grace of acked purges in the header, so that it also ends if no lead lasts that long.
func (l *Leader) countGrace(acked uint64, now time.Time) error {
	passed := now.Sub(cmp.Or(l.acked.countedAt, now))
	l.acked.countedAt = now
	if due, err := l.view.Erasures(acked, 1); len(due) == 0 || err != nil {
		return err
	}
	l.log.Note(func(h *store.Header) {
		if h.GraceTo == 0 || h.GraceTo > acked {
			h.GraceTo, h.GraceFor = acked, 0
		} else if h.GraceFor += passed; h.GraceFor >= l.env.Limits.Grace {
			l.acked.graced.Store(max(h.GraceTo, l.acked.graced.Load()))
			h.GraceTo, h.GraceFor = 0, 0
		}
	})
	return nil
}
