package replica

import (
	"context"
	"errors"
)

// A group that has lost its majority for good can go on from one replica, as its only voter. It does so at a term and
// an index that the old group cannot reach. Every other copy is then far behind: it wins no vote, and needs a snapshot.

// forked is the state of such a replica.
func (h *Host) forked(at uint64) applied {
	return applied{Term: at, Index: at, Members: members{Since: at, Voters: []uint64{h.id}}}
}

// Fork has a group go on from the local replica, with all that its log holds, since that may have been committed.
func (h *Host) Fork(ctx context.Context, group uint16, at uint64) error {
	return h.during(ctx, func(context.Context) error {
		h.adminMu.Lock()
		defer h.adminMu.Unlock()
		g, err := h.find(group)
		if err != nil {
			return err
		}
		g.cancel()
		<-g.stopped
		h.snapshots.end(group)
		s := Stopped{group: group}
		if s.state, err = readApplied(h.cfg.DB, group); err == nil && (g.hollow || at <= max(g.last.Index, g.hard.Term)) {
			err = errors.New("replica: this replica is not whole, or has gone past that point")
		}
		if err == nil {
			if err := s.replayTo(g.log, h.cfg.DB, g.last.Index, h.store); err != nil {
				g.logger.Warn("the end of the log cannot be read, and is given up", "err", err)
			}
			h.store(h.cfg.DB.NewBatch(), group, h.forked(at))
			err = h.flush(h.ctx)
		}
		return errors.Join(err, h.addAndStart(group, 0))
	})
}
