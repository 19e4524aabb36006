package change

import (
	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/layers"
	"github.com/larkfeed/atmirror/internal/version"
)

// draftAhead lets a change's draft write stages ahead, and read what came before.
type draftAhead struct {
	*Prepared
	base    *actor.State
	pending *store.Pending
	blank   bool            // the app in hand has no rows of the repo from before the change
	shown   int             // so many of its stages are in the store
	rows    *layers.AppRows // once a read has opened them
}

func (d *draftAhead) Packs() bool { return d.shard.Log.Version() >= version.Eighth }

func (d *draftAhead) Writes() (*store.Writes, error) {
	err := d.spill()
	return d.Prepared.Writes, err
}

func (d *draftAhead) Earlier(k []byte, stages []layers.Layer) (_ []byte, err error) {
	if d.blank && len(stages) == 0 {
		return nil, nil
	}
	stack := d.shard.Log.Stack()
	if len(stages) == 0 && d.rows == nil {
		if value, known := stack.Private(d.shard.View, k); known {
			return value, nil
		}
	}
	if d.shown < len(stages) {
		if err := d.storeAhead(); err != nil {
			return nil, err
		}
		d.shown = len(stages)
		d.closeRows()
	}
	if d.rows == nil {
		if d.rows, err = layers.OpenAppRows(d.shard.View); err != nil {
			return nil, err
		}
		stack.Learn(d.rows)
		if len(stages) == 0 { // The store's way would first index the open layer.
			if value, known := stack.Private(d.shard.View, k); known {
				d.closeRows()
				return value, nil
			}
		}
	}
	if d.paced {
		defer d.closeRows() // A large change would hold on to the store's memtables for minutes.
	}
	return d.rows.Earlier(k, stages, d.pending)
}

func (d *draftAhead) closeRows() {
	if d.rows != nil {
		_ = d.rows.Close() // Each read has reported its own failure.
		d.rows = nil
	}
}
