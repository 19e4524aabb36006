package replica

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// viewTicks is how long a discard waits for open views before it leaves damaged blocks in place.
const viewTicks = 300

// Discard deletes a damaged local replica's data, which is then rebuilt from the leader. It refuses
// when no other replica is in reach.
func (h *Host) Discard(ctx context.Context, group uint16) error {
	g, err := h.find(group)
	if err != nil {
		return err
	}
	if err := h.Transfer(ctx, group, 0); err != nil && !errors.Is(err, ErrNotLeader) {
		return fmt.Errorf("replica: group %d has no other replica to rebuild from: %w", group, err)
	}
	return g.await(ctx, func() (bool, error) {
		if g.hollow {
			return true, nil
		}
		// A leader cannot be hollow, so there is always a whole copy.
		if g.leader == 0 || g.leader == h.id || !h.Live(g.leader) {
			return false, fmt.Errorf("replica: group %d has no other leader to rebuild from", group)
		}
		g.logger.Warn("discarding the local replica, to rebuild it from the leader")
		g.hollowOut()
		h.snapshots.end(group)
		g.runFetch(func() bool {
			if err := g.excise(); err != nil && g.ctx.Err() == nil {
				g.logger.Warn("the discarded replica could not be cut out of the data files; if damage is reported again, replace this node", "err", err)
			}
			return false
		})
		return true, nil
	})
}

// excise cuts a hollow replica's old data out of the tables. Deleting it is not enough: compactions
// read deleted keys too, and would fail on a damaged block for ever.
func (g *group) excise() error {
	h, db := g.host, g.host.cfg.DB
	if db.FormatMajorVersion() < pebble.FormatVirtualSSTables {
		return nil
	}
	marker := db.NewBatch()
	defer marker.Close()
	must(errors.Join(marker.Delete(ownKey(g.id, keyProgress), nil), marker.Commit(pebble.NoSync)))
	if err := h.flush(g.ctx); err != nil {
		return err
	}
	// Excise takes keys from under open views too, and a reader must not see half a group.
	for deadline := h.now() + viewTicks; ; {
		if views := db.Metrics().Snapshots; views.Count == 0 || views.EarliestSeqNum >= marker.SeqNum() {
			break
		}
		if h.now() > deadline || !syncx.Sleep(g.ctx, h.cfg.Tick) {
			return errors.New("older views of the data store are still open")
		}
	}
	for _, span := range dataSpans(g.id) {
		if err := db.Excise(g.ctx, span); err != nil {
			return err
		}
	}
	return nil
}
