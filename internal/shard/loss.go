package shard

import (
	"github.com/larkfeed/atmirror/internal/store"
)

// suspectLoss has every host swept, without waiting for the hosts' owners. The debt is in the
// header before the cursor passes the loss, so a successor orders the sweep again if need be.
func (l *Leader) suspectLoss() {
	l.Directory.NoteGap()
	l.oweSweep()
}

func (l *Leader) oweSweep() {
	l.log.Note(func(h *store.Header) {
		h.LastID++
		h.SweepOwed = h.LastID
	})
	if l.ordering.CompareAndSwap(false, true) {
		l.spawn(l.orderSweeps)
	} else {
		l.env.Hosts.Suspect() // Owners that have noted an earlier loss need not wait for those that have not.
	}
}

// orderSweeps runs until every owner has noted the latest loss.
func (l *Leader) orderSweeps() error {
	for noted := uint64(0); ; {
		var owed uint64
		l.log.Note(func(h *store.Header) {
			if h.SweepOwed == noted {
				h.SweepOwed = 0
				l.ordering.Store(false)
			}
			owed = h.SweepOwed
		})
		if owed == 0 {
			return nil
		}
		select {
		case <-l.env.Hosts.Suspect():
			noted = owed
		case <-l.ctx.Done():
			return nil
		}
	}
}
