package shard

import (
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
)

// restack takes over the shard's layers of app rows. No change may come before.
func (l *Leader) restack() error {
	commit := func(w *store.Writes) error {
		return l.log.commit(l.ctx, func(e *entry) error { e.Take(w); return nil })
	}
	if err := l.view.DrainOldStages(commit); err != nil {
		return err
	}
	w := l.shard.NewWrites()
	stack, err := store.Restack(l.env.DB, w, actor.At(time.Now()))
	if l.log.stack = stack; err != nil || w.Rows() == 0 {
		return err
	}
	_, err = l.log.write(w, func() {})
	return err
}

// closeStaleLayer keeps a quiet shard's deletions from waiting in the open layer for good.
func (l *Leader) closeStaleLayer() {
	now, stale := actor.At(time.Now()), false
	l.log.locked(func(*store.Header, *appSet) { stale = l.log.stack.Stale(now) })
	if stale {
		_, _ = l.log.submit(func(e *entry) error { l.log.stack.CloseIfStale(e.Writes, now); return nil }) // It fails only once the leader has stopped.
	}
}

// draftAhead lets a change's draft write stages ahead, and read what came before.
type draftAhead struct {
	*prepared
	base    *actor.State
	pending store.Pending
	shown   int // so many of its stages are in the store
}

func (d *draftAhead) NewID() uint64 { return d.newID() }

func (d *draftAhead) Writes() (*store.Writes, error) {
	err := d.spill()
	return d.writes, err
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
	return d.l.view.Earlier(k, stages, d.pending)
}
