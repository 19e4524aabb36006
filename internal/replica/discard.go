package replica

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// viewTicks is how long a discard waits for open views before it leaves damaged blocks in place.
const viewTicks = 300

// Discard deletes a damaged local replica's data, which is then rebuilt from another. It refuses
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
		g.logger.Warn("discarding the local replica, to rebuild it from another")
		g.hollowOut()
		g.declinesUntil = 0 // The next copy is a sound one.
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
	if err := h.outlastViews(g.ctx, g.id); err != nil {
		return err
	}
	if g.id == MetaGroup {
		return h.exciseMembership(g.ctx)
	}
	for _, span := range dataSpans(g.id) {
		if err := db.Excise(g.ctx, span); err != nil {
			return err
		}
	}
	return nil
}

// exciseMembership takes this package's own rows too, which share a block with the data, and puts them back in the same step.
func (h *Host) exciseMembership(ctx context.Context) error {
	db, path := h.cfg.DB, h.tablePath(MetaGroup, 0)
	state, err := h.loadApplied(MetaGroup)
	if err != nil {
		return err
	}
	f, err := h.cfg.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	table := sstable.NewWriter(tableFile{f, bufio.NewWriter(f)}, sstable.WriterOptions{TableFormat: db.TableFormat(), MergerName: "nullptr"})
	set := func(name byte, value any) error { return table.Set(ownKey(MetaGroup, name), encode(value)) }
	if err := errors.Join(set(keyNode, h.id), set(keyState, state), set(keyExtent, true), table.Close()); err != nil {
		return err
	}
	_, err = db.IngestAndExcise(ctx, []string{path}, nil, nil, pebble.KeyRange{Start: ownKey(MetaGroup, 0), End: dataSpans(MetaGroup)[0].End})
	return err
}

// outlastViews returns once all that has been deleted so far is so on disk, and in every open view.
// Excise acts on both at once, and a reader must not see half of anything.
func (h *Host) outlastViews(ctx context.Context, group uint16) error {
	marker := h.cfg.DB.NewBatch()
	defer marker.Close()
	must(errors.Join(marker.Delete(ownKey(group, keyUnused), nil), marker.Commit(pebble.NoSync)))
	if err := h.flush(ctx); err != nil {
		return err
	}
	for deadline := h.now() + viewTicks; ; {
		if views := h.cfg.DB.Metrics().Snapshots; views.Count == 0 || views.EarliestSeqNum >= marker.SeqNum() {
			return nil
		}
		if h.now() > deadline || !syncx.Sleep(ctx, h.cfg.Tick) {
			return errors.New("older views of the data store are still open")
		}
	}
}

// CutOut takes rows that a group has deleted out of this node's tables, without reading them. unused names
// a range of keys in which there is no other row. It is asked again while nothing is applied, and must agree.
func (h *Host) CutOut(ctx context.Context, group uint16, unused func(pebble.Reader) (pebble.KeyRange, error)) error {
	g, err := h.find(group)
	if err != nil {
		return err
	}
	view, err := h.View(group)
	if err != nil {
		return err
	}
	span, err := unused(view)
	if err := errors.Join(err, view.Close()); err != nil {
		return err
	} else if err := h.outlastViews(ctx, group); err != nil {
		return err
	}
	return g.await(ctx, func() (bool, error) {
		if g.applier.wait(); g.hollow {
			return false, ErrNotReady
		}
		now, err := unused(h.cfg.DB)
		if err != nil || !bytes.Equal(now.Start, span.Start) || !bytes.Equal(now.End, span.End) {
			return false, cmp.Or(err, errors.New("replica: the unused range has changed"))
		}
		return true, h.cfg.DB.Excise(g.ctx, span)
	})
}
