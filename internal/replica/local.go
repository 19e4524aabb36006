package replica

import (
	"time"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// wipes counts the times that a group's data has been deleted. Its lock is held during one.
type wipes struct {
	mu    syncx.LongMutex
	count int
}

func (h *Host) wipesOf(group uint16) *wipes { return syncx.LoadOrNew[wipes](&h.wipes, group) }

// ShredLog has the Raft log's present files deleted, and closes the channel then. It keeps them for absent replicas until the deadline.
func (h *Host) ShredLog(deadline time.Time) <-chan struct{} { return h.log.Shred(deadline) }

// Hold is for writes to a whole replica's keys that bypass the log, and so must change nothing that a reader or a
// later entry could notice. The guard runs fn by itself, or fails if the data has been replaced since this call.
func (h *Host) Hold(group uint16) (guard func(fn func() error) error, err error) {
	if _, err := h.find(group); err != nil {
		return nil, err
	}
	w := h.wipesOf(group)
	w.mu.Lock()
	defer w.mu.Unlock()
	if state, err := readApplied(h.cfg.DB, group); err != nil {
		return nil, err
	} else if state.Condition != whole {
		return nil, ErrNotReady
	}
	held := w.count
	return func(fn func() error) error {
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.count != held {
			return ErrNotReady
		}
		defer h.writing(group, nil)()
		return fn()
	}, nil
}
