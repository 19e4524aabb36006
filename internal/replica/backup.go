package replica

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/crashpoint"
)

// Part of an export is in the data store: the group must not exist, and can be imported again.
var midImport = crashpoint.New("import-midway")

// Export writes the rows that choose takes from one moment of a local replica to w, checksummed, at the pace
// of the snapshots that the node sends. The replica need not be caught up, so that a group which has lost its quorum
// can be salvaged: call Confirm first for a current copy.
func (h *Host) Export(ctx context.Context, group uint16, w io.Writer, choose func(context.Context, *pebble.Snapshot) (Rows, error)) error {
	return h.during(ctx, func(ctx context.Context) error {
		view, state, err := h.viewWithState(group)
		if err != nil {
			return err
		}
		defer view.Close()
		rows, err := choose(ctx, view)
		if err != nil {
			return err
		}
		pace := sendRate{host: h, limiter: h.snapshots.sending, passed: briefBytes, heedsStrain: true} // A backup relieves nobody.
		return writeDump(w, dumpHeader{Group: group, State: state}, rows.paced(ctx, func(n int) error { return pace.wait(ctx, n) }))
	})
}

// Import creates a group from what Export wrote, with this node as its only voter. It reads no
// further than the export's end. After a failure the group does not exist.
func (h *Host) Import(ctx context.Context, group uint16, r io.Reader) error {
	h.adminMu.Lock()
	defer h.adminMu.Unlock()
	if err := h.checkUnknown(group); err != nil {
		return err
	}
	dump, err := ReadDump(r, group)
	if err != nil {
		return fmt.Errorf("importing group %d: %w", group, err)
	}
	db, log := h.cfg.DB, h.log.Group(group)
	hard, _, _ := log.State()
	log.Write(hard) // Start-up looks only at the groups that the log names.
	h.wipe(group, applied{Condition: importing})
	err = dump.Each(func(repr []byte) error {
		b := db.NewBatch()
		addRepr(b, repr)
		must(errors.Join(b.Commit(pebble.NoSync), b.Close()))
		midImport.Hit()
		return errors.Join(ctx.Err(), h.ctx.Err())
	})
	if err != nil {
		return errors.Join(fmt.Errorf("importing group %d: %w", group, err), h.erase(group, applied{}))
	}
	state := dump.State
	state.Members = members{Since: state.Index, Voters: []uint64{h.id}}
	h.store(db.NewBatch(), group, state)
	if err := h.flush(h.ctx); err != nil {
		return err
	}
	return h.addAndStart(group, 0)
}
