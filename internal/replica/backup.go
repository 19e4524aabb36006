package replica

import (
	"context"
	"io"

	"github.com/cockroachdb/pebble/v2"
)

// Dump writes the rows that choose takes from one moment of a local replica to w, checksummed, at the pace
// of the snapshots that the node sends. The replica need not be caught up, so that a group which has lost its quorum
// can be salvaged: call Confirm first for a current copy.
func (h *Host) Dump(ctx context.Context, group uint16, w io.Writer, choose func(context.Context, *pebble.Snapshot) (Rows, error)) error {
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
		pace := sendRate{host: h, limiter: h.snapshots.sending, heedsStrain: true}.waiter(ctx)
		return writeDump(w, dumpHeader{Group: group, State: state}, rows.paced(ctx, pace))
	})
}

// Term is the Raft term of the lead.
func (l *Lead) Term() uint64 { return l.term }
