package retention

import (
	"cmp"
	"time"

	"github.com/larkfeed/atmirror/internal/store"
)

// countGrace keeps the grace of acked purges in the header, so that it also ends if no lead lasts that long.
func (k *Keeper) countGrace(acked uint64, now time.Time) error {
	passed := now.Sub(cmp.Or(k.acked.countedAt, now))
	k.acked.countedAt = now
	if due, err := k.View.Erasures(acked, 1); len(due) == 0 || err != nil {
		return err
	}
	k.Log.Note(func(h *store.Header) {
		if h.GraceTo == 0 || h.GraceTo > acked {
			h.GraceTo, h.GraceFor = acked, 0
		} else if h.GraceFor += passed; h.GraceFor >= k.Limits.Grace {
			k.acked.graced.Store(max(h.GraceTo, k.acked.graced.Load()))
			h.GraceTo, h.GraceFor = 0, 0
		}
	})
	return nil
}
