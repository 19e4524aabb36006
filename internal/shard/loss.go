package shard

import (
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/store"
)

// suspectLoss has every host swept, without waiting for the hosts' owners. The debt is in the
// header before the cursor passes the loss, so a successor orders the sweep again if need be.
func (l *Leader) suspectLoss() {
	l.noteGap()
	var loss uint64
	l.log.Note(func(h *store.Header) {
		h.LastID++
		loss, h.SweepOwed = h.LastID, h.LastID
	})
	noted := l.env.Hosts.Suspect()
	l.spawn(func() error {
		select {
		case <-noted:
			l.log.Note(func(h *store.Header) {
				if h.SweepOwed == loss {
					h.SweepOwed = 0
				}
			})
		case <-l.ctx.Done():
		}
		return nil
	})
}

// Present returns nil once the leader takes listings and the directory's export.
func (l *Leader) Present() error {
	select {
	case <-l.running:
		return nil
	default:
		return entry.ErrStopped
	}
}
