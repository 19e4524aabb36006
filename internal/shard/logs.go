package shard

import (
	"context"

	"github.com/larkfeed/atmirror/internal/store"
)

// appLogBytes is how much of an app's log stays readable in one shard.
const appLogBytes = 16 << 20

// append gives a change's items their place in the log.
func (a *appEntry) append(e *entry, out logOutput) {
	if out.run != 0 {
		a.closeSegment(e.Writes)
		a.head += out.length
		e.PutRun(a.id, a.head, out.run, out.length)
	}
	a.segment = append(a.segment, out.items.Bytes...)
	a.head += uint64(len(out.items.Bytes))
	e.itemBytes += len(out.items.Bytes)
}

func (a *appEntry) closeSegment(w *store.Writes) {
	if len(a.segment) > 0 {
		w.PutSegment(a.id, a.head, a.segment)
		if a.segment = a.segment[:0]; cap(a.segment) > 64<<10 {
			a.segment = nil
		}
	}
}

// tendApps does what is due for each app: deleting, building again, or trimming its log.
func (l *Leader) tendApps() (err error) {
	for _, a := range l.apps.Load().list {
		var row store.App
		var head uint64
		l.log.locked(func(*store.Header, *appSet) { row, head = a.row, a.head })
		switch {
		case row.Dropping:
			err = l.finishDrop(a)
		case row.Lapsed:
			err = l.rebuild(a)
		case head > row.Start+2*appLogBytes:
			// Trimming in large steps keeps range tombstones few.
			err = l.trim(l.ctx, a, head-appLogBytes)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *Leader) trim(ctx context.Context, a *appEntry, upTo uint64) error {
	row := l.rowOf(a)
	w := l.shard.NewWrites()
	start, err := w.TrimLog(l.view, row, upTo)
	if err != nil || start == row.Start {
		return err
	}
	return l.log.commit(ctx, func(e *entry) error {
		e.Add(w)
		a.update(e, func(row *store.App) { row.Start = max(row.Start, start) })
		return nil
	})
}
