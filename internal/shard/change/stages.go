package change

import (
	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
)

// draftAhead lets a change's draft write stages ahead, and read what came before.
type draftAhead struct {
	*Prepared
	base    *actor.State
	pending store.Pending
	shown   int // so many of its stages are in the store
}

func (d *draftAhead) Writes() (*store.Writes, error) {
	err := d.spill()
	return d.Prepared.Writes, err
}

func (d *draftAhead) Earlier(k []byte, stages []store.Layer) ([]byte, error) {
	if d.base.Rev == 0 && len(stages) == 0 {
		return nil, nil // No app has seen the repo.
	}
	if d.shown < len(stages) {
		if err := d.storeAhead(); err != nil {
			return nil, err
		}
		d.shown = len(stages)
	}
	return d.shard.View.Earlier(k, stages, d.pending)
}
